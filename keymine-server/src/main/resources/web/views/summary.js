import {fetchJson} from '../api.js';
import {createCard, createColumnList, createHint, createItemLabel, createTable} from '../components.js';
import {html} from '../dom.js';
import {formatCount, formatEstimate, formatLink} from '../format.js';
import {createDiagram} from './diagram.js';
import {createListRowsButton} from './rule-forms.js';

const EXTENDED_TOP = 50;

export async function createSummaryPanel(job, query, signal) {
  const top = query.get('top');
  const summary = await fetchJson(['jobs', job.id, 'summary'], {query: {top}, signal});
  const linkToItems = (filter) => formatLink(['jobs', job.id, 'items'], filter);
  const linkToGroup = ({lhs}) => linkToItems({kind: 'fd', lhs, max_level: lhs.length});
  const hasEstimates = summary.dependencies.some((group) => !group.exact);
  return [
    html('div', {class: 'grid'}, createKeysCard(summary, linkToItems({kind: 'key'})), createColumnsCard(summary)),
    summary.dependencies.length > 0 && [
      createCard('Structure',
          createHint('Each box is an LHS with the columns that it determines. An arrow leads to an LHS that the box determines.',
              summary.dependencies.some((group) => group.accidental) && ' Chance explains the dashed ones, so more rows may break them.'),
          html('div', {class: 'scroll'}, createDiagram(summary, linkToGroup))),
      createCard('Top dependencies',
          createHint('Redundancy is the number of rows minus the number of distinct LHS values.',
              ' A dependency counts as real if chance predicts many violations, and there are none. That is a statistical judgment.',
              hasEstimates && ' ? marks an LHS that the job has not counted.'),
          createDependencyTable(summary, linkToGroup)),
    ],
    createNearMissCard(job, summary),
    !top && createHint(html('a', {href: formatLink(['jobs', job.id, 'summary'], {top: EXTENDED_TOP})}, `Show the top ${EXTENDED_TOP}`)),
  ];
}

function createEvidence({accidental, expected_violations: count}) {
  return (accidental || count !== null) && html('div', {class: 'hint'},
      accidental ? 'Accidental: chance explains it' : `Real: chance predicts ${formatCount(Number(count.toPrecision(2)))} violations`);
}

function createNearMissCard(job, summary) {
  const items = [
    ...summary.nearly_unique_columns.map(({column, duplicate_row_count: count}) => ({lhs: [column], rhs: null, count})),
    ...summary.broken_dependencies.map(({lhs, rhs, removal_row_count: count}) => ({lhs, rhs, count})),
  ];
  return items.length > 0 && createCard('Broken by a few rows', createHint(
      'This is a selection. To find all, submit a job with "Rows that may break an item".'), createTable([
    ['Item', createItemLabel],
    ['Rows to remove', ({count}) => formatCount(count), 'number'],
    ['', (item) => createListRowsButton(job, item, job.options.nulls), 'number'],
  ], items));
}

/** Returns `text` only if the job has checked the LHS size `level`. */
function describeAbsence(summary, level, text = 'None found.') {
  return summary.complete || summary.checked_level >= level ? text : `Not checked: the job stopped before it finished level ${level}.`;
}

function createKeysCard(summary, allKeysLink) {
  const columns = [
    ['Columns', (key) => key.columns.length > 0 ? [createColumnList(key.columns), createEvidence(key)] : 'None: the table has fewer than two rows'],
    ['NULLs in', (key) => key.nullable_columns.length > 0 ? createColumnList(key.nullable_columns) : 'none'],
    ['Mean width', (key) => `${key.average_bytes.toFixed(1)} B`, 'number'],
  ];
  const emptyText = summary.complete
    ? 'No key exists: at least two rows are equal in all profiled columns.'
    : describeAbsence(summary, 0, 'No key was found in the checked levels.');
  return createCard('Best keys',
      createTable(columns, summary.keys, emptyText),
      summary.keys.length > 0 && createHint('Each holds on every row. Whether it is real or accidental is a statistical judgment.'),
      summary.key_count > summary.keys.length && createHint('By evidence, size and NULLs. ',
          html('a', {href: allKeysLink}, `All ${formatCount(summary.key_count)} keys`)));
}

function createColumnsCard(summary) {
  const {equivalent_columns: groups, constant_columns: constants} = summary;
  return createCard('Equivalent columns',
      groups.length === 0 ? createHint(describeAbsence(summary, 1)) : [
        createHint('Each determines the others; the first stands for its group.'),
        html('ul', {class: 'groups'}, groups.map((group) => html('li', {}, createColumnList(group)))),
      ],
      html('h2', {}, 'Constant columns'),
      constants.length === 0 ? createHint(describeAbsence(summary, 0)) : createColumnList(constants));
}

function createDependencyTable(summary, linkToGroup) {
  return createTable([
    ['LHS', (group) => [createColumnList(group.lhs), createEvidence(group)]],
    ['Determines', (group) => [
      createColumnList(group.rhs), ' ',
      group.other_rhs.length > 0 && html('a', {class: 'more', href: linkToGroup(group)}, `+${group.other_rhs.length} more`)]],
    ['Distinct values', (group) => formatEstimate(group.distinct_count, group.exact), 'number'],
    ['Redundancy', (group) => [
      formatEstimate(group.redundancy, group.exact), ' ',
      html('progress', {value: group.redundancy, max: summary.row_count})], 'number'],
  ], summary.dependencies);
}
