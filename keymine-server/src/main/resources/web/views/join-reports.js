// The results of a join, and of a search for foreign keys.

import {fetchJson} from '../api.js';
import {
  createCard, createColumnList, createFigures, createHint, createLinks, createNotice, createPagedTable, createTable, createTableColumns,
} from '../components.js';
import {html} from '../dom.js';
import {createReportDownloads} from '../download.js';
import {escapeInvisible, formatCount, formatLink, formatQuantity} from '../format.js';
import {createBox, drawTrees} from './diagram.js';
import {selectColumnTypes} from './column-types.js';
import {createListingButton} from './rule-forms.js';
import {createValue} from './values.js';

const MAX_DRAWN_REFERENCE_COUNT = 100;

const SIDE_COUNTS = [
  ['Rows', 'row_count'],
  ['Matched rows', 'matched_row_count'],
  ['Orphan rows', 'orphan_row_count'],
  ['Rows with a NULL', 'null_row_count'],
  ['Matched values', 'matched_value_count'],
  ['Orphan values', 'orphan_value_count'],
  ['Largest fan-out', 'max_fan_out'],
];

const VERDICTS = new Map([
  ['reference', {label: 'References', hint: 'The referenced values are nearly unique, and the names or the values are evidence of a reference.'}],
  ['redundant', {label: 'Redundant', hint: 'A better reference implies each of these.'}],
  ['accidental', {label: 'Accidental', hint: 'Chance explains these, as it does small integers within the range of an id.'}],
  ['not_unique', {label: 'Not unique', hint: 'The referenced values repeat.'}],
]);

export async function createJoinPanel(job, _query, signal) {
  const report = await fetchJson(['jobs', job.id, 'report'], {signal});
  const [left, right] = ['left', 'right'].map((name) => ({...report[name], name}));
  const innerCount = report.result_row_count;
  const formatJoinCount = (...outerSides) =>
    formatCount(outerSides.reduce((count, side) => count + BigInt(side.row_count - side.matched_row_count), BigInt(innerCount)));
  const valueColumn = ['Value', ({values}) => values.map((value) => [createValue(value, value), ' '])];
  const createOrphanCard = (title, side, otherSide) => side.orphan_row_count > 0 && createCard(title,
      createTable([valueColumn, ['Rows', (value) => formatCount(value.left_row_count + value.right_row_count), 'number']], side.heaviest_orphans),
      html('p', {}, createOrphanButton(job, side, otherSide)));
  return [
    createCard(null,
        html('p', {}, createTableColumns(left.snapshot, left.columns), ' = ', createTableColumns(right.snapshot, right.columns)),
        createTable([
          ['', ([label]) => label],
          ['Left', ([, field]) => formatCount(left[field]), 'number'],
          ['Right', ([, field]) => formatCount(right[field]), 'number'],
        ], SIDE_COUNTS),
        createHint('A row with a NULL matches nothing, and is no orphan. The fan-out of a row is the number of rows that it matches.'),
        createReportDownloads(job, [['JSON', 'json', 'json']])),
    createFigures([
      ['Inner join', formatJoinCount()],
      ['Left join', formatJoinCount(left)],
      ['Right join', formatJoinCount(right)],
      ['Full join', formatJoinCount(left, right)]]),
    createCard('Values with the most result rows', createTable([
      valueColumn,
      ['Left rows', (value) => formatCount(value.left_row_count), 'number'],
      ['Right rows', (value) => formatCount(value.right_row_count), 'number'],
      ['Result rows', (value) => formatCount(BigInt(value.left_row_count) * BigInt(value.right_row_count)), 'number'],
    ], report.heaviest_values, 'No value is in both tables.')),
    createOrphanCard('Most frequent left orphans', left, right),
    createOrphanCard('Most frequent right orphans', right, left),
  ];
}

/** Each side has `name`, `snapshot` and `columns`. */
function createOrphanButton(job, side, otherSide) {
  const selectTypes = (role, {name, snapshot, columns}) => selectColumnTypes(job, role, [name, snapshot], columns);
  return createListingButton(job, {
    violations: {lhs: side.columns, references: {table: otherSide.snapshot, columns: otherSide.columns}},
    column_types: {...selectTypes('left', side), ...selectTypes('right', otherSide)},
  }, side.snapshot);
}

export async function createForeignKeyPanel(job, query, signal) {
  const report = await fetchJson(['jobs', job.id, 'report'], {signal});
  const tablesByName = new Map(report.tables.map((table) => [table.name, table]));
  const createSide = (tableName, columns) => ({name: tableName, snapshot: tablesByName.get(tableName).snapshot, columns});
  const listItems = (verdict) => report.items.filter((item) => item.verdict === verdict);
  const verdict = VERDICTS.has(query.get('verdict')) ? query.get('verdict') : 'reference';
  const items = listItems(verdict);
  return [
    report.keys.filter(({searched}) => !searched).map((key) =>
      createNotice('warning', 'Not searched, because too many tuples could reference it: ', createTableColumns(key.table, key.columns))),
    html('nav', {class: 'tabs', 'aria-label': 'Verdict'}, createLinks([...VERDICTS].map(([name, {label}]) =>
      [`${label} (${formatCount(listItems(name).length)})`, formatLink(['jobs', job.id], {verdict: name}), name === verdict]))),
    createCard(null,
        createHint(VERDICTS.get(verdict).hint, ` That verdict is a heuristic. The counts are exact, and the limit on orphan rows is ${report.max_error}.`),
        createPagedTable(query, (offset) => formatLink(['jobs', job.id], {verdict, offset}), [
          ['From', (item) => createTableColumns(item.table, item.columns), 'name'],
          ['To', (item) => createTableColumns(item.referenced_table, item.referenced_columns), 'name'],
          ['Checked rows', (item) => formatCount(item.checked_row_count), 'number'],
          ['Orphan rows', (item) => formatCount(item.orphan_row_count), 'number'],
          ['Duplicates in the key', (item) => formatCount(item.referenced_duplicate_count), 'number'],
          ['', (item) => item.orphan_row_count > 0 &&
              createOrphanButton(job, createSide(item.table, item.columns), createSide(item.referenced_table, item.referenced_columns)), 'number'],
        ], items, 'No inclusion has this verdict.', 'stacked'),
        report.tables.filter((table) => table.omitted_columns.length > 0).map((table) =>
          createHint(`Not compared in ${escapeInvisible(table.name)}, because of their type: `, createColumnList(table.omitted_columns))),
        createReportDownloads(job,
            [['CSV', 'csv', 'csv'], ['SQL', 'sql', 'sql'], ['dbt', 'dbt', 'yml'], ['Contract', 'contract', 'yml'], ['Mermaid', 'mermaid', 'mmd']])),
    verdict === 'reference' && items.length > 0 && createCard('Tables',
        createHint('A box names the columns that reference its table. A reference with orphans is dashed.',
            items.length > MAX_DRAWN_REFERENCE_COUNT && ` The first ${MAX_DRAWN_REFERENCE_COUNT} references are drawn.`),
        html('div', {class: 'scroll'}, drawTrees(buildReferenceTrees(tablesByName, items.slice(0, MAX_DRAWN_REFERENCE_COUNT)), 'References'))),
  ];
}

/** A table has a box for each reference to it, and its own references follow the first of them. */
function buildReferenceTrees(tablesByName, references) {
  const pendingByTable = Map.groupBy(references, ({table}) => table);
  const addChildren = (box, tableName) => {
    const items = pendingByTable.get(tableName) ?? [];
    pendingByTable.delete(tableName);
    box.children = items.map(({columns, referenced_table: name, orphan_row_count: orphanCount}) => addChildren(
        createBox([name], formatQuantity(orphanCount, 'orphan row'), columns, null, orphanCount > 0 ? 'broken' : 'real'), name));
    return box;
  };
  const isReferenced = (name) => references.some((item) => item.referenced_table === name && item.table !== name);
  return [...pendingByTable.keys()].sort((left, right) => isReferenced(left) - isReferenced(right)).flatMap((name) => pendingByTable.has(name)
    ? [addChildren(createBox([name], formatQuantity(tablesByName.get(name).row_count, 'row'), [], null, 'root'), name)]
    : []);
}
