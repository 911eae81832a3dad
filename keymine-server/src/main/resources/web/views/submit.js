import {fetchJson} from '../api.js';
import {
  createCard, createColumnPicker, createField, createHeading, createNotice, createNullsField,
  createSelect, createSubmitButton, listNameOptions,
} from '../components.js';
import {html, setChildren} from '../dom.js';
import {escapeInvisible} from '../format.js';
import {createActionListener} from '../tasks.js';
import {createJobSubmitter} from './rule-forms.js';

const MAX_TIMEOUT_SECONDS = 365 * 24 * 60 * 60;

export async function showSubmitForm({container, query, signal, user}) {
  const {snapshots} = await fetchJson(['snapshots'], {signal});
  if (snapshots.length === 0) {
    setChildren(container, createHeading('New job'),
        createNotice('warning', 'A job needs a snapshot. Upload a file, or use keymine snapshot create.'));
    return;
  }
  const requestedName = query.get('snapshot');
  const requestedId = query.get('snapshot_id');
  if (requestedName !== null && !snapshots.some(({name, id}) => name === requestedName && id === (requestedId ?? id))) {
    setChildren(container, createHeading('New job'), createNotice('error',
        `Snapshot '${escapeInvisible(requestedName)}' was deleted or replaced, or you are not one of its readers. `,
        html('a', {href: '#/submit'}, 'Choose a snapshot')));
    return;
  }
  const snapshotSelect = createSelect('snapshot', listNameOptions(snapshots.map(({name}) => name)), requestedName);
  const pickerRow = html('div', {class: 'fields'});
  let included;
  let excluded;
  const resetPickers = () => {
    const {columns} = snapshots[snapshotSelect.selectedIndex];
    const names = columns.map(({name}) => name);
    const unsupportedNames = columns.filter((column) => column.unsupported_reason).map(({name}) => name);
    included = createColumnPicker('columns', 'Only these columns', names);
    excluded = createColumnPicker('exclude_columns', 'Exclude columns', names, unsupportedNames);
    setChildren(pickerRow, included.element, excluded.element);
  };
  snapshotSelect.addEventListener('change', resetPickers);
  resetPickers();

  const submitJob = createJobSubmitter();
  const onsubmit = createActionListener(async () => {
    const fields = form.elements;
    await submitJob({
      snapshot: snapshotSelect.value,
      snapshot_id: snapshots[snapshotSelect.selectedIndex].id,
      options: {
        max_lhs: fields.max_lhs.value === '' ? null : fields.max_lhs.valueAsNumber,
        timeout_millis: fields.timeout.value === '' ? null : fields.timeout.valueAsNumber * 1000,
        columns: included.getSelection(),
        exclude_columns: excluded.getSelection(),
        keys_only: fields.kinds.value === 'keys',
        nulls: fields.nulls.value,
        priority: fields.priority.value,
        max_error: fields.max_error.value.trim() || null,
      },
    });
  });
  const priorities = ['low', 'normal', ...(user.admin || user.high_priority ? ['high'] : [])];
  const form = html('form', {onsubmit},
      html('div', {class: 'fields'},
          createField('Snapshot', snapshotSelect),
          createField('Find', createSelect('kinds', [['all', 'keys and dependencies'], ['keys', 'keys only']])),
          createNullsField('equal')),
      html('div', {class: 'fields'},
          createField('Largest LHS', html('input', {name: 'max_lhs', type: 'number', min: 0, placeholder: 'all; 3 if rows may break'})),
          createField('Rows that may break an item', html('input', {name: 'max_error', placeholder: 'none; or 10, or 0.1%'})),
          createField('Timeout in seconds', html('input', {name: 'timeout', type: 'number', min: 1, max: MAX_TIMEOUT_SECONDS, placeholder: 'none'})),
          createField('Priority', createSelect('priority', listNameOptions(priorities), 'normal'))),
      pickerRow,
      createSubmitButton('Submit'));
  setChildren(container, createHeading('New job'), createCard(null, form));
}
