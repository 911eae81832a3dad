import {fetchJson} from '../api.js';
import {
  createCard, createColumnList, createColumnPicker, createField, createHint, createNotice,
  createNullsField, createSelect, createSubmitButton, createTable, listNameOptions,
} from '../components.js';
import {html, setChildren} from '../dom.js';
import {escapeInvisible, formatCount, formatQuantity} from '../format.js';
import {createActionListener} from '../tasks.js';

export function createExplainPanel(snapshot, query, signal, nulls = 'equal') {
  const names = snapshot.columns.filter((column) => !column.unsupported_reason).map(({name}) => name);
  const lhs = createColumnPicker('lhs', 'LHS', names, query.getAll('lhs'));
  const outcome = html('div', {'aria-live': 'polite'});
  const onsubmit = createActionListener(async () => {
    const body = {snapshot_id: snapshot.id, lhs: lhs.getSelection(), rhs: form.elements.rhs.value || null, nulls: form.elements.nulls.value};
    setChildren(outcome, html('progress'));
    let content = null;
    try {
      content = createOutcome(names, body, await fetchJson(['snapshots', snapshot.name, 'explain'], {method: 'POST', body, signal}));
    } finally {
      setChildren(outcome, content);
    }
  });
  const form = html('form', {class: 'fields', onsubmit},
      lhs.element,
      createField('RHS', createSelect('rhs', [['', 'none: check as a key'], ...listNameOptions(names)], query.get('rhs'))),
      createNullsField(nulls),
      createSubmitButton('Check'));
  return createCard('Explain', createHint('Checks one key or dependency on all rows, and shows two rows that violate it.'), form, outcome);
}

function createOutcome(names, {lhs, rhs}, explanation) {
  const item = [rhs === null && 'Key ', lhs.length > 0 ? createColumnList(lhs) : '(no columns)', rhs !== null && [' → ', createColumnList([rhs])]];
  if (explanation.holds) {
    return createNotice('success', item, html('strong', {}, ' holds'), ` on all ${formatQuantity(explanation.row_count, 'row')}.`);
  }
  const {witness} = explanation;
  const checkedNames = rhs === null ? lhs : [...lhs, rhs];
  const shownNames = [...new Set([...checkedNames, ...names])].filter((name) => Object.hasOwn(witness[0].values, name));
  const columns = [
    ['Column', (name) => [
      createColumnList([name]), ' ',
      checkedNames.includes(name) && html('span', {class: 'hint'}, name === rhs ? 'RHS' : 'LHS')]],
    ...witness.map((row) => [describeRow(row), (name) => createValue(row.values[name], witness[0].values[name] !== witness[1].values[name])]),
  ];
  return [
    createNotice('warning', item, html('strong', {}, ' does not hold'),
        ` in ${formatQuantity(explanation.violating_group_count, 'group')} of rows. Removing ` +
        `${formatCount(explanation.removal_row_count)} of ${formatQuantity(explanation.row_count, 'row')} would make it hold.`),
    createTable(columns, shownNames),
  ];
}

function describeRow({shard, row}) {
  return `${escapeInvisible(shard)}, row ${formatCount(row)}`;
}

function createValue(value, differs) {
  const content = value === null || value === ''
    ? html('em', {}, value === null ? 'NULL' : 'empty string')
    : escapeInvisible(value);
  return html(differs ? 'mark' : 'span', {class: 'value'}, content);
}
