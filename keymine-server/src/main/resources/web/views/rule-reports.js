// The results of checks and approximate searches.

import {fetchJson} from '../api.js';
import {createBadge, createCard, createHint, createItemLabel, createNotice, createPagedTable, createRuleLabel, createTable} from '../components.js';
import {html} from '../dom.js';
import {createReportDownloads} from '../download.js';
import {escapeInvisible, formatCount, formatLink, formatQuantity} from '../format.js';
import {createForeignKeyPanel, createJoinPanel} from './join-reports.js';
import {createListingButton, createListRowsButton} from './rule-forms.js';
import {createValue, findRuleColumns} from './values.js';
import {createViolationsPanel} from './violations.js';

const VERDICTS = ['failed', 'warned', 'skipped', 'passed'];

/** The function that creates the result panel, by the job's kind. */
export const RULE_PANELS = new Map([
  ['check', createCheckPanel],
  ['violations', createViolationsPanel],
  ['approximate', createApproximatePanel],
  ['join', createJoinPanel],
  ['foreign_keys', createForeignKeyPanel],
]);

async function createCheckPanel(job, _query, signal) {
  const report = await fetchJson(['jobs', job.id, 'report'], {signal});
  const checks = report.checks
      .map((check) => addMissingFields(check, job.options.nulls))
      .sort((left, right) => VERDICTS.indexOf(left.verdict) - VERDICTS.indexOf(right.verdict));
  const [failedCount, warnedCount, skippedCount] = VERDICTS.map((verdict) => checks.filter((check) => check.verdict === verdict).length);
  const warningCount = warnedCount + skippedCount;
  const emptyCount = checks.filter(selectsNoRow).length;
  const rules = formatQuantity(checks.length, 'rule') + (warningCount > 0 ? `, with ${formatQuantity(warningCount, 'warning')}.` : '.') +
      (emptyCount > 0 ? ` ${formatQuantity(emptyCount, 'rule selects', 'rules select')} no row.` : '');
  return [
    failedCount > 0
      ? createNotice('error', `Failed: ${failedCount} of ${rules}`)
      : createNotice(warningCount + emptyCount > 0 ? 'warning' : 'success', `Passed: ${rules}`),
    createCard('Rules',
        createTable([
          ['Rule', (check) => [check.name && html('div', {}, html('strong', {}, escapeInvisible(check.name))), describeRule(report, check)]],
          ['Verdict', (check) => createBadge(check.verdict)],
          ['Violations', (check) => check.verdict === 'skipped' ? 'not checked' : formatCount(check.violation_count), 'number'],
          ['Allowed', (check) => formatCount(check.max_violations), 'number'],
          ['Example', (check) => selectsNoRow(check) ? html('mark', {}, 'The condition selects no row') : describeWitness(check)],
          ['', (check) => check.listing && createListingButton(job, check.listing), 'number'],
        ], checks, '', 'stacked'),
        checks.filter((check) => check.listing).length > 1 && createContractListingButton(job),
        createReportDownloads(job, [['JSON', 'json', 'json'], ['JUnit XML', 'junit', 'xml']])),
  ];
}

/** A referenced snapshot may have been replaced since the check, which only the listing of one rule detects. */
function createContractListingButton(job) {
  return !(job.referenced_snapshots?.length > 0) &&
      html('p', {}, createListingButton(job, {...job.options, violations: {}}, job.snapshot, 'List each offending row once', {check: job.id}));
}

function selectsNoRow(check) {
  return check.where != null && check.selected_row_count === 0;
}

/** The report of an earlier release has neither verdicts nor listings. */
function addMissingFields(check, nulls) {
  const {passed, witness, lhs, rhs} = check;
  return {verdict: passed ? 'passed' : 'failed', nulls, listing: witness.length > 0 && {violations: {lhs, rhs}, nulls}, ...check};
}

function describeRule(report, check) {
  switch (check.kind) {
    case 'min_rows':
      return `At least ${formatQuantity(report.min_rows, 'row')}`;
    case 'row_count_change':
      return ['Change of the row count', html('div', {class: 'hint'}, check.previous_row_count === null
        ? 'No previous snapshot'
        : `From ${formatCount(check.previous_row_count)}${check.previous_snapshot ? ` in ${check.previous_snapshot}` : ''}`)];
    default:
      return createRuleLabel({...check, not_null: check.kind === 'not_null' ? check.lhs : []});
  }
}

function describeWitness({witness, lhs, rhs}) {
  const names = findRuleColumns([...lhs, rhs], Object.keys(witness[0]?.values ?? {}), witness[0]?.struct_fields);
  return witness.map((row, index) => html('div', {},
      html('span', {class: 'hint'}, `${escapeInvisible(row.shard)}, row ${formatCount(row.row)}: `),
      names.map((name) => [createValue(row.values[name], (witness[1 - index] ?? row).values[name]), ' '])));
}

async function createApproximatePanel(job, query, signal) {
  const report = await fetchJson(['jobs', job.id, 'report'], {signal});
  const keyColumns = new Set(report.items.filter(({rhs}) => rhs === null).map(({lhs}) => JSON.stringify(lhs)));
  const items = report.items
      .filter((item) => item.violation_count > 0 && (item.rhs === null || !keyColumns.has(JSON.stringify(item.lhs))))
      .sort((left, right) => left.lhs.length - right.lhs.length || left.violation_count - right.violation_count);
  return createCard('Broken by a few rows',
      createHint(`Each holds after removing at most ${formatQuantity(report.max_violations, 'row')}. `,
          report.checked_level >= 0 && report.checked_level < report.column_count &&
              `Items with more than ${formatQuantity(report.checked_level, 'LHS column')} may be missing. `,
          'The downloads also have the items that hold on all rows, and the dependencies of keys.'),
      createPagedTable(query, (offset) => formatLink(['jobs', job.id], {offset}), [
        ['Item', createItemLabel],
        ['Rows to remove', (item) => formatCount(item.violation_count), 'number'],
        ['', (item) => (item.rhs !== null || item.lhs.length > 0) && createListRowsButton(job, item, report.nulls), 'number'],
      ], items, report.checked_level < 0 ? 'Not checked.' : 'No item found has a violation.'),
      createReportDownloads(job, [['CSV', 'csv', 'csv'], ['JSON Lines', 'jsonl', 'jsonl'], ['Contract', 'contract', 'yml']]));
}
