import {fetchJson} from '../api.js';
import {
  computePreviousOffset, createCard, createColumnList, createColumnPicker, createField, createNotice, createPageLink, createSelect,
  createSubmitButton, createTable, EMPTY_PAGE_TEXT, listNameOptions,
} from '../components.js';
import {html} from '../dom.js';
import {formatCount, formatLink} from '../format.js';
import {formatError} from '../tasks.js';
import {createDownloadButton} from './export.js';

const PAGE_SIZE = 50;

export async function createItemsPanel(job, query, signal) {
  const filter = Object.fromEntries(
      ['kind', 'min_level', 'max_level', 'column', 'lhs', 'rhs'].map((name) => [name, query.getAll(name)]));
  const fetchPage = (parameters) => fetchJson(['jobs', job.id, 'items'], {query: parameters, signal});
  const linkToItems = (parameters) => formatLink(['jobs', job.id, 'items'], parameters);
  let page;
  try {
    page = await fetchPage({...filter, offset: query.get('offset'), limit: PAGE_SIZE});
  } catch (error) {
    if (error.code !== 'invalid_argument') {
      throw error;
    }
    const {columns: columnNames} = await fetchPage({limit: 0});
    return createCard(null, createFilterForm(columnNames, filter, linkToItems), createNotice('error', formatError(error.message)));
  }
  const columns = [
    ['Kind', (item) => item.kind === 'key' ? 'key' : 'FD'],
    ['Level', (item) => item.lhs.length],
    ['LHS', (item) => item.lhs.length > 0 ? createColumnList(item.lhs) : html('span', {class: 'hint'}, 'no columns')],
    ['RHS', (item) => item.rhs != null && createColumnList([item.rhs])],
  ];
  const end = page.offset + page.items.length;
  const emptyText = `No ${job.options.keys_only ? 'key' : 'item'} matches${job.state === 'complete' ? '' : ' in the checked levels'}.` +
      (job.options.keys_only ? ' Dependencies were not searched.' : '');
  return [
    createCard(null, createFilterForm(page.columns, filter, linkToItems)),
    createCard(null,
        page.total_count > 0 && html('div', {class: 'pager'},
            html('span', {}, page.items.length > 0 && `${formatCount(page.offset + 1)} to ${formatCount(end)} of `, formatCount(page.total_count)),
            createDownloadButton(job, 'Download as CSV', () => ({...filter, format: 'csv'})),
            createPageLink('Previous', page.offset > 0 && linkToItems({...filter, offset: computePreviousOffset(page.offset, page.total_count, PAGE_SIZE)})),
            createPageLink('Next', end < page.total_count && linkToItems({...filter, offset: end}))),
        createTable(columns, page.items, page.total_count > 0 ? EMPTY_PAGE_TEXT : emptyText)),
  ];
}

function createFilterForm(columnNames, filter, linkToItems) {
  const anySide = createColumnPicker('column', 'On either side', columnNames, filter.column);
  const lhs = createColumnPicker('lhs', 'In the LHS', columnNames, filter.lhs);
  const createLevelInput = (name) => html('input', {name, type: 'number', min: 0, value: filter[name][0], placeholder: 'any'});
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = linkToItems({...Object.fromEntries(new FormData(event.target)), column: anySide.getSelection(), lhs: lhs.getSelection()});
  };
  return html('form', {class: 'fields filter', onsubmit},
      createField('Kind', createSelect('kind', [['', 'any'], ['key', 'keys'], ['fd', 'dependencies']], filter.kind[0])),
      createField('From level', createLevelInput('min_level')),
      createField('To level', createLevelInput('max_level')),
      anySide.element,
      lhs.element,
      createField('RHS', createSelect('rhs', [['', 'any'], ...listNameOptions(columnNames)], filter.rhs[0])),
      createSubmitButton('Filter'));
}
