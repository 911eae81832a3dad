// A listing of the rows that violate a rule.

import {fetchJson} from '../api.js';
import {
  createCard, createColumnList, createColumnPicker, createField, createHint, createLinks, createNotice, createRuleLabel,
  createSelect, createSubmitButton, createTable,
} from '../components.js';
import {html} from '../dom.js';
import {createListingDownloads} from '../download.js';
import {escapeInvisible, escapeName, formatCount, formatLink, formatQuantity} from '../format.js';
import {OPTION_LABELS} from '../labels.js';
import {createActionListener} from '../tasks.js';
import {createColumnTypeField} from './column-types.js';
import {createListingSubmitter} from './rule-forms.js';
import {createValue, findRuleColumns} from './values.js';

const PAGE_SIZE = 100;

export async function createViolationsPanel(job, query, signal) {
  const fetchListing = (keep) => fetchJson(['jobs', job.id, 'violations'], {query: {format: 'json', limit: PAGE_SIZE, keep}, signal});
  if (job.options.contract) {
    return createContractListing(job, ...await Promise.all([fetchListing(null), fetchMinRemovalCount(query.get('check'), signal)]));
  }
  const [listing, form] = await Promise.all([fetchListing(null), createListingForm(job, signal)]);
  const rule = {...job.options.violations, nulls: job.options.nulls};
  if (listing.listed_row_count === 0) {
    return [
      rule.where && listing.selected_row_count === 0
        ? createNotice('warning', createRuleLabel(rule), ': ', html('strong', {}, 'the condition selects no row'), '.')
        : createNotice('success', createRuleLabel(rule), html('strong', {}, ' holds'),
            rule.nulls === 'skip' && hasGroups(rule) ? ' on all other rows.' : ' on all rows.'),
      form,
    ];
  }
  // The first rows of a large group may all be rows to keep, or all rows to remove.
  const hasTwoViews = listing.rows.length < listing.listed_row_count && hasGroups(rule) && !rule.minority_only;
  const showsRemovals = hasTwoViews && query.get('rows') !== 'all';
  const {rows, matching_row_count: totalCount} = showsRemovals ? await fetchListing(false) : listing;
  return [
    createNotice('warning', createRuleLabel(rule), describeCounts(rule, listing)),
    createNullsNote(rule, listing, rows),
    createCard(null,
        hasTwoViews && html('nav', {class: 'tabs', 'aria-label': 'Rows'}, createLinks([
          ['Rows to remove', formatLink(['jobs', job.id]), showsRemovals],
          ['Whole groups', formatLink(['jobs', job.id], {rows: 'all'}), !showsRemovals]])),
        html('div', {class: 'pager'},
            createRowCount(rows, totalCount),
            createListingDownloads(job, showsRemovals, listing.unlisted_row_count > 0)),
        createRowTable(rule, listing, rows, 'yes', 'The row limit has cut off every row to remove.'),
        listing.omitted_columns.length > 0 && createHint('Not listed, because of their type: ', createColumnList(listing.omitted_columns))),
    form,
  ];
}

function createRowCount(rows, totalCount) {
  return html('span', {}, rows.length < totalCount && `The first ${rows.length} of `, formatQuantity(totalCount, 'row'));
}

/** Returns the most violations of one rule in the check that a listing came from, or 0 without that check. */
async function fetchMinRemovalCount(checkId, signal) {
  try {
    const {checks} = checkId ? await fetchJson(['jobs', checkId, 'report'], {signal}) : {checks: []};
    return checks.filter((check) => check.witness.length > 0).reduce((count, check) => Math.max(count, check.violation_count), 0);
  } catch (error) {
    if (error.code !== 'not_found') {
      throw error;
    }
    return 0;
  }
}

function createContractListing(job, listing, minRemovalCount) {
  if (listing.listed_row_count === 0 && listing.violating_group_count === 0) {
    return createNotice('success', 'No row breaks the contract.');
  }
  const omitsUndecidedRows = job.options.violations.minority_only;
  const undecidedCount = listing.listed_row_count + listing.unlisted_row_count - listing.removal_row_count;
  return [
    createNotice('warning',
        minRemovalCount > 0 && html('strong', {}, `At least ${formatQuantity(minRemovalCount, 'row')} must be removed or corrected. `),
        `Rows to blame: ${formatCount(listing.removal_row_count)}. `,
        omitsUndecidedRows ? 'Undecided rows are not listed.' : `Undecided rows: ${formatCount(undecidedCount)}.`,
        (omitsUndecidedRows || undecidedCount > 0) && html('p', {},
            'An undecided row is in a group without a majority, such as equal duplicates. Some rows of each such group must go, ',
            'but the data does not say which, so the downloads keep them all. To choose, list the rows of one rule.')),
    createCard(null,
        html('div', {class: 'pager'},
            createRowCount(listing.rows, listing.listed_row_count),
            createListingDownloads(job, false, listing.unlisted_row_count > 0)),
        createRowTable({}, listing, listing.rows, 'undecided', 'Every offending row is undecided.')),
  ];
}

/** NULLs and orphans violate their rule each by itself. */
function hasGroups(rule) {
  return !rule.references && !(rule.not_null?.length > 0);
}

/** Rows that only lack a value are often different entities. `rows` may omit such a group. */
function createNullsNote(rule, {columns: columnNames, struct_fields: structFields, listed_row_count: listedCount}, rows) {
  if (!hasGroups(rule) || rule.nulls !== 'equal' || rule.lhs.length === 0) {
    return null;
  }
  const indexes = findRuleColumns(rule.lhs, columnNames, structFields).map((name) => columnNames.indexOf(name));
  const text = 'Rows with a NULL in the LHS form a group only because NULL equals NULL here. To leave them out, change NULLs under Options.';
  if (rows.some(({values}) => indexes.some((index) => values[index] === null))) {
    return createNotice('warning', html('strong', {}, text));
  }
  return (rows.length < listedCount || !rule.lhs.every((name) => columnNames.includes(name))) && createHint(text);
}

function describeCounts(rule, listing) {
  const removals = formatQuantity(listing.removal_row_count, 'row');
  return [
    !hasGroups(rule)
      ? ` is violated by ${removals}.`
      : ` is violated in ${formatQuantity(listing.violating_group_count, 'group')}. Removing ${removals} would make it hold.`,
    listing.unlisted_row_count > 0 && ` The row limit has cut off ${formatQuantity(listing.unlisted_row_count, 'row')}.`,
  ];
}

function createRowTable(rule, {columns: columnNames, struct_fields: structFields}, rows, keptLabel, emptyText) {
  const names = [...new Set([...findRuleColumns([rule.not_null, rule.lhs, rule.rhs].flat(), columnNames, structFields), ...columnNames])];
  const rhsNames = findRuleColumns([rule.rhs], columnNames, structFields);
  const findKeptRow = (row) => rows.find((other) => other.group === row.group && other.keep) ?? row;
  return createTable([
    ['Group', (row) => formatCount(row.group), 'number'],
    ['Keep', (row) => row.keep ? keptLabel : html('mark', {}, 'no')],
    ['Shard', (row) => escapeInvisible(row.shard)],
    ['Row', (row) => formatCount(row.row), 'number'],
    ...names.map((name) => {
      const index = columnNames.indexOf(name);
      return [escapeName(name), (row) => createValue(row.values[index], (rhsNames.includes(name) ? findKeptRow(row) : row).values[index])];
    }),
  ], rows, emptyText, 'rows');
}

/** Creates the form that repeats a listing with other options. */
export async function createListingForm(job, signal) {
  const {violations: rule, nulls, columns, exclude_columns: excludedColumns} = job.options;
  if (job.options.contract) {
    return null;
  }
  const {snapshots} = await fetchJson(['snapshots'], {signal});
  const columnNames = (snapshots.find(({id}) => id === job.snapshot_id)?.columns ?? [])
      .filter((column) => !column.unsupported_reason && !excludedColumns.includes(column.name)).map(({name}) => name);
  const submitListing = createListingSubmitter(job);
  const picker = createColumnPicker('columns', OPTION_LABELS['--columns'], [...new Set([...columnNames, ...columns])], columns);
  const columnTypes = createColumnTypeField(job.options.column_types);
  const onsubmit = createActionListener(() => {
    const fields = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim() || null]));
    return submitListing({
      violations: {...rule, where: fields.where, keep_by: fields.keep_by, minority_only: fields.rows === 'minority', limit: fields.limit && Number(fields.limit)},
      nulls: fields.nulls,
      columns: picker.getSelection(),
      exclude_columns: excludedColumns,
      column_types: columnTypes.readTypes(),
    });
  });
  const form = html('form', {class: 'fields', onsubmit},
      hasGroups(rule) && [
        createField('Rows', createSelect('rows', [['all', 'whole groups'], ['minority', 'only those to remove']], rule.minority_only ? 'minority' : 'all')),
        createField(OPTION_LABELS['--nulls'], createSelect('nulls',
            [['', 'ask if it matters'], ['equal', 'equal to each other'], ['distinct', 'distinct'], ['skip', 'skip in the LHS']], nulls)),
        createField(OPTION_LABELS['--keep-by'], html('input', {name: 'keep_by', value: rule.keep_by, placeholder: 'updated_at desc'}))],
      createField(OPTION_LABELS['--where'], html('input', {name: 'where', value: rule.where, placeholder: 'status <> \'cancelled\''})),
      columnTypes.element,
      createField(OPTION_LABELS['--limit'], html('input', {name: 'limit', type: 'number', min: 1, value: rule.limit, placeholder: 'none'})),
      picker.element,
      createSubmitButton('List again'));
  return createCard('Options', createHint(createRuleLabel(rule)), form);
}
