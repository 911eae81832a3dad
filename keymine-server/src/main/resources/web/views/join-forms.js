// The forms that submit a join of two snapshots, or a search for foreign keys.

import {fetchJson} from '../api.js';
import {
  createCard, createColumnPicker, createField, createHeading, createHint, createNotice, createSelect, createSubmitButton,
  listNameOptions,
} from '../components.js';
import {html, setChildren} from '../dom.js';
import {createActionListener} from '../tasks.js';
import {createColumnTypeField} from './column-types.js';
import {createJobSubmitter} from './rule-forms.js';

export async function showJoinForms({container, query, signal}) {
  const {snapshots} = await fetchJson(['snapshots'], {signal});
  setChildren(container, createHeading('Joins'), snapshots.length === 0
    ? createNotice('warning', 'A join needs snapshots. Upload files, or use keymine snapshot create.')
    : [createJoinCard(snapshots, query.get('left')), createSearchCard(snapshots, query.get('left'))]);
}

function createSnapshotSelect(name, snapshots, selectedName) {
  const select = createSelect(name, [['', 'Choose…'], ...listNameOptions(snapshots.map((snapshot) => snapshot.name))], selectedName);
  select.required = true;
  return {select, getSnapshot: () => snapshots[select.selectedIndex - 1]};
}

function createJoinCard(snapshots, leftName) {
  const left = createSnapshotSelect('left', snapshots, leftName);
  const right = createSnapshotSelect('right', snapshots);
  const pairs = html('div');
  const addPair = () => pairs.append(createColumnPair(pairs.children.length, left.getSnapshot(), right.getSnapshot()));
  for (const {select} of [left, right]) {
    select.addEventListener('change', () => {
      setChildren(pairs);
      addPair();
    });
  }
  addPair();
  const columnTypes = createColumnTypeField();
  const submitJob = createJobSubmitter();
  const onsubmit = createActionListener(() => {
    const chosenPairs = [...pairs.children].map((pair) => [...pair.querySelectorAll('select')]).filter(([select]) => select.selectedIndex > 0);
    const listColumns = (sideIndex) => chosenPairs.map((selects) => selects[sideIndex].value);
    const {name, id} = left.getSnapshot();
    return submitJob({snapshot: name, snapshot_id: id, options: {
      join: {columns: listColumns(0), references: {table: right.select.value, columns: listColumns(1)}},
      column_types: columnTypes.readTypes(),
    }});
  });
  return createCard('Count a join',
      createHint('Gives the exact numbers of result rows and orphans, and the largest fan-out.'),
      html('form', {onsubmit},
          html('div', {class: 'fields'}, createField('Left snapshot', left.select), createField('Right snapshot', right.select)),
          pairs,
          html('div', {class: 'fields'}, columnTypes.element),
          html('p', {class: 'actions'}, createSubmitButton('Count'), html('button', {type: 'button', onclick: addPair}, 'Add a pair of columns'))));
}

/** Only the first pair is required. A further one has both columns or neither. */
function createColumnPair(index, leftSnapshot, rightSnapshot) {
  const createColumnSelect = (side, snapshot) => createSelect(`${side}_column_${index}`,
      [['', index === 0 ? 'Choose…' : 'None'], ...listNameOptions(snapshot?.columns.map(({name}) => name) ?? [])]);
  const left = createColumnSelect('left', leftSnapshot);
  const right = createColumnSelect('right', rightSnapshot);
  let isRightChosen = false;
  left.addEventListener('change', () => {
    if (!isRightChosen) {
      right.selectedIndex = Math.max(0, [...right.options].findIndex(({value}) => value === left.value));
    }
  });
  right.addEventListener('change', () => {
    isRightChosen = right.selectedIndex > 0;
  });
  const onchange = () => {
    left.required = index === 0 || left.selectedIndex > 0 || right.selectedIndex > 0;
    right.required = left.required;
  };
  onchange();
  return html('div', {class: 'fields', onchange}, createField('Left column', left), createField('equals right column', right));
}

/**
 * Returns [table name, snapshot name] pairs. An export must not name a version, or later checks would
 * read that one. Only a snapshot whose table name is empty or ambiguous keeps its own.
 */
function bindTables(snapshots) {
  return snapshots.map(({name, table_name: tableName}) => {
    const isAmbiguous = snapshots.some((other) => other.name !== name && [other.name, other.table_name].includes(tableName));
    return [tableName === '' || isAmbiguous ? name : tableName, name];
  });
}

function createSearchCard(snapshots, firstName) {
  const first = createSnapshotSelect('first', snapshots, firstName);
  const others = createColumnPicker('others', 'Other snapshots', snapshots.map(({name}) => name), [], 'Add a snapshot…');
  const maxError = html('input', {name: 'max_error', placeholder: '1%; or 10'});
  const columnTypes = createColumnTypeField();
  const submitJob = createJobSubmitter();
  const onsubmit = createActionListener(() => {
    const {name, id} = first.getSnapshot();
    const otherNames = others.getSelection().filter((otherName) => otherName !== name);
    const bindings = bindTables([first.getSnapshot(), ...snapshots.filter((snapshot) => otherNames.includes(snapshot.name))]);
    return submitJob({snapshot: name, snapshot_id: id, options: {
      tables: Object.fromEntries(bindings),
      foreign_keys: {tables: bindings.map(([tableName]) => tableName), max_error: maxError.value.trim() || null},
      column_types: columnTypes.readTypes(),
    }});
  });
  return createCard('Find foreign keys',
      createHint('Searches all pairs of columns of these snapshots. To include its composite keys, profile a snapshot first.'),
      html('form', {onsubmit},
          html('div', {class: 'fields'},
              createField('Main snapshot', first.select), createField('Rows that may break an item', maxError), others.element,
              columnTypes.element),
          createSubmitButton('Search')));
}
