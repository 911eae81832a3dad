import {fetchJson} from '../api.js';
import {createCard, createColumnList, createHint, createItemLabel, createNotice, createTable} from '../components.js';
import {html} from '../dom.js';
import {formatCount, formatEstimate, formatLink} from '../format.js';
import {createDiagram} from './diagram.js';
import {createListRowsButton} from './rule-forms.js';

const EXTENDED_TOP = 50;

const REPEATED_ROWS_HINTS = {
  different: 'The rows differ in their content',
  mixed: 'Some are copies, and others are different rows',
  unknown: 'The rows may differ in their content',
};

export async function createSummaryPanel(job, query, signal) {
  const top = query.get('top');
  const summary = await fetchJson(['jobs', job.id, 'summary'], {query: {top}, signal});
  const linkToItems = (filter) => formatLink(['jobs', job.id, 'items'], filter);
  const linkToGroup = ({lhs}) => linkToItems({kind: 'fd', lhs, max_level: lhs.length});
  const hasEstimates = summary.dependencies.some((group) => !group.exact);
  return [
    createDuplicateWarning(job, summary),
    createRulesCard(job, summary),
    html('div', {class: 'grid'}, createKeysCard(summary, linkToItems({kind: 'key'})), createColumnsCard(summary)),
    summary.dependencies.length > 0 && [
      createCard('Structure',
          createHint('Each box is an LHS with the columns that it determines. An arrow leads to an LHS that the box determines.',
              summary.dependencies.some((group) => group.accidental) && ' Chance explains the dashed ones, so more rows may break them.'),
          html('div', {class: 'scroll'}, createDiagram(summary, linkToGroup))),
      createCard('Top dependencies',
          createHint('Redundancy is the number of rows minus the number of distinct LHS values.',
              ' A dependency counts as real if the real rules imply it.',
              hasEstimates && ' ? marks an LHS that the job has not counted.'),
          createDependencyTable(summary, linkToGroup)),
    ],
    !top && createHint(html('a', {href: formatLink(['jobs', job.id, 'summary'], {top: EXTENDED_TOP})}, `Show the top ${EXTENDED_TOP}`)),
  ];
}

function createEvidence({accidental}) {
  return html('div', {class: 'hint'}, accidental ? 'Accidental: chance explains it' : 'Real');
}

/** Only a key whose rows are all duplicates is named as one to remove rows by. */
function createDuplicateWarning(job, summary) {
  const keys = summary.rules.toSorted((first, second) => second.violation_count - first.violation_count);
  const key = ['duplicates', 'mixed', 'unknown'].flatMap((kind) => keys.filter((rule) => rule.repeated_rows === kind))[0];
  return key !== undefined && createNotice('warning',
      `${key.repeated_rows === 'duplicates' ? 'Duplicate rows' : 'Repeated values'}: ${formatCount(key.violation_count)}, by the key `,
      createColumnList(key.lhs), ' ', createRepeatedRowsHint(key), createRowsButton(job, key));
}

function createRepeatedRowsHint(rule) {
  const hint = REPEATED_ROWS_HINTS[rule.repeated_rows];
  return hint !== undefined && html('div', {class: 'hint'}, hint);
}

function createRowsButton(job, rule) {
  return createListRowsButton(job, rule, rule.skips_nulls ? 'skip' : job.options.nulls);
}

/** The broken rules come first, since they need a repair. */
function createRulesCard(job, summary) {
  const rules = summary.rules.toSorted((first, second) => (second.violation_count > 0) - (first.violation_count > 0));
  const emptyText = summary.missing_rules_reason === null ? 'None found.' : describeAbsence(summary, 1, 'None is known.');
  return createCard('Real rules',
      rules.length > 0 && createHint('Chance does not explain these, and they imply the other real ones. Each count is of all rows.'),
      summary.missing_rules_reason !== null && createHint(`Real rules may be missing, because ${summary.missing_rules_reason}.`),
      createTable([
        ['Rule', (rule) => [createItemLabel(rule), rule.skips_nulls && html('div', {class: 'hint'}, 'Unless its LHS is NULL')]],
        ['State', (rule) => [rule.violation_count > 0 ? 'Broken' : 'Holds', createRepeatedRowsHint(rule)]],
        ['Violations', (rule) => formatCount(rule.violation_count), 'number'],
        ['', (rule) => rule.violation_count > 0 && createRowsButton(job, rule), 'number'],
      ], rules, emptyText));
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
      summary.key_count > summary.keys.length && createHint('The real ones, and then the smallest. ',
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
