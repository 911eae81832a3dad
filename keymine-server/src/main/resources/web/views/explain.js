import {fetchJson} from '../api.js';
import {
  createCard, createColumnList, createColumnPicker, createField, createHint, createNotice,
  createNullsField, createRuleLabel, createSelect, createSubmitButton, createTable, listNameOptions,
} from '../components.js';
import {html, setChildren} from '../dom.js';
import {escapeInvisible, formatCount, formatLink, formatQuantity} from '../format.js';
import {navigateTo, showError} from '../tasks.js';
import {createListRowsButton} from './rule-forms.js';
import {createValue} from './values.js';

/** Creates the form, whose check has its own URL under the path `segments`. `fetchRules` returns the known real rules. */
export function createExplainPanel(segments, snapshot, query, signal, defaultNulls = 'equal', fetchRules = async () => []) {
  const names = snapshot.columns.filter((column) => !column.unsupported_reason).map(({name}) => name);
  const lhs = createColumnPicker('lhs', 'LHS', names, query.getAll('lhs'));
  const outcome = html('div', {'aria-live': 'polite'});
  if (query.has('nulls')) {
    const body = {snapshot_id: query.get('id') ?? snapshot.id, lhs: query.getAll('lhs'), rhs: query.get('rhs'), nulls: query.get('nulls')};
    setChildren(outcome, html('progress'));
    fetchJson(['snapshots', snapshot.name, 'explain'], {method: 'POST', body, signal})
        .then(async (explanation) => setChildren(outcome, await createOutcome(snapshot, names, body, explanation, fetchRules)))
        .catch((error) => {
          setChildren(outcome);
          showError(error);
        });
  }
  const onsubmit = (event) => {
    event.preventDefault();
    navigateTo(formatLink(segments, {...Object.fromEntries(new FormData(form)), lhs: lhs.getSelection(), id: snapshot.id}));
  };
  const form = html('form', {class: 'fields', onsubmit},
      lhs.element,
      createField('RHS', createSelect('rhs', [['', 'none: check as a key'], ...listNameOptions(names)], query.get('rhs'))),
      createNullsField(query.get('nulls') ?? defaultNulls),
      createSubmitButton('Check'));
  return createCard('Explain', createHint('Checks one key or dependency on all rows, and shows two rows that violate it.'), form, outcome);
}

async function createOutcome(snapshot, names, {lhs, rhs, nulls}, explanation, fetchRules) {
  const item = createRuleLabel({lhs, rhs, nulls});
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
    ...witness.map((row, index) => [describeRow(snapshot, row), (name) => createValue(row.values[name], witness[1 - index].values[name])]),
  ];
  const hasNullWitness = lhs.some((name) => witness[0].values[name] === null);
  const holdsUnlessNull = hasNullWitness && (explanation.violating_group_count === 1 || (await fetchRules()).some((rule) =>
    rule.skips_nulls && rule.violation_count === 0 && rule.rhs === rhs && rule.lhs.every((name) => lhs.includes(name))));
  return [
    createNotice('warning', item,
        holdsUnlessNull
          ? [html('strong', {}, ' holds, unless its LHS is NULL'), '. Only rows with a NULL there break it,']
          : html('strong', {}, ' does not hold'),
        ` in ${formatQuantity(explanation.violating_group_count, 'group')} of rows. Removing ` +
        `${formatCount(explanation.removal_row_count)} of ${formatQuantity(explanation.row_count, 'row')} would make it hold.`),
    hasNullWitness && createHint('These two rows form a group only because NULL equals NULL here.'),
    createTable(columns, shownNames),
    html('p', {}, createListRowsButton({snapshot: snapshot.name, snapshot_id: snapshot.id, stats: snapshot}, {lhs, rhs}, nulls)),
  ];
}

function describeRow(snapshot, {shard, row}) {
  // For a file that is divided into ranges, `shard` is its path, which is no shard's id.
  const shardLocation = snapshot.shards.find(({id}) => id === shard)?.locations[0];
  const fileLabel = shardLocation ? `${shardLocation.path} on ${shardLocation.worker}` : shard;
  return `${escapeInvisible(snapshot.upload?.file_name ?? fileLabel)}, row ${formatCount(row)}`;
}
