// Elements that several views share.

import {html, setChildren} from './dom.js';
import {escapeInvisible, escapeName} from './format.js';

const PAGE_SIZE = 100;

export const EMPTY_PAGE_TEXT = 'This page is past the end of the list.';

/** Equal NULLs, the default, exempt no row. */
const NULL_MODE_SUFFIXES = {distinct: ' (NULLs distinct)', skip: ' (skipping rows with a NULL in the LHS)'};

export function createHeading(title, ...actions) {
  return html('div', {class: 'heading'}, html('h1', {}, title), html('div', {class: 'actions'}, actions));
}

export function createCard(title, ...children) {
  return html('section', {class: 'card'}, title && html('h2', {}, title), children);
}

export function createHint(...children) {
  return html('p', {class: 'hint'}, children);
}

export function createNotice(kind, ...children) {
  return html('div', {class: `notice ${kind}`}, children);
}

export function createBadge(state, label = state) {
  return html('span', {class: `badge ${state}`}, label);
}

export function createColumnList(names) {
  return html('span', {class: 'columns'},
      names.map((name) => html('code', {class: 'column'}, escapeName(name))));
}

/** Names a dependency, or a key if `rhs` is null. */
export function createItemLabel({lhs, rhs}) {
  return [rhs === null && 'Key ', lhs.length > 0 ? createColumnList(lhs) : '(no columns)', rhs !== null && [' → ', createColumnList([rhs])]];
}

export function createTableColumns(tableName, columnNames) {
  return [html('bdi', {}, escapeInvisible(tableName)), ' ', createColumnList(columnNames)];
}

/** Names a key, a dependency, a foreign key or a rule against NULLs, with its condition and NULL mode. */
export function createRuleLabel({lhs, rhs, not_null: notNullNames, references, where, nulls}) {
  return [
    references
      ? [createColumnList(lhs), ' references ', createTableColumns(references.snapshot ?? references.table ?? '', references.columns)]
      : notNullNames?.length > 0 ? ['Not NULL ', createColumnList(notNullNames)] : createItemLabel({lhs, rhs}),
    where && [' where ', html('code', {}, escapeInvisible(where))],
    !references && !(notNullNames?.length > 0) && NULL_MODE_SUFFIXES[nulls],
  ];
}

/** Takes [label, link, isCurrent] triples. */
export function createLinks(links) {
  return links.map(([label, href, isCurrent]) => html('a', {href, 'aria-current': isCurrent && 'page'}, label));
}

/** Creates a button that is disabled without `href`, but can keep the focus. */
export function createPageLink(label, href) {
  return html('a', {class: 'button', href: href || null, tabindex: !href && -1, 'aria-disabled': !href && 'true'}, label);
}

/** Returns the offset of the page before the one at `offset`, which may be past `rowCount`. */
export function computePreviousOffset(offset, rowCount, pageSize) {
  return Math.max(0, Math.min(offset, rowCount) - pageSize);
}

/** As createTable, with pages of rows. `query` has the offset, and `linkToOffset` returns the link of another page. */
export function createPagedTable(query, linkToOffset, columns, rows, emptyText, tableClass) {
  const offset = Math.max(0, Number(query.get('offset')) || 0);
  return [
    (rows.length > PAGE_SIZE || offset > 0) && html('div', {class: 'pager'},
        createPageLink('Previous', offset > 0 && linkToOffset(computePreviousOffset(offset, rows.length, PAGE_SIZE))),
        createPageLink('Next', offset + PAGE_SIZE < rows.length && linkToOffset(offset + PAGE_SIZE))),
    createTable(columns, rows.slice(offset, offset + PAGE_SIZE), rows.length > 0 ? EMPTY_PAGE_TEXT : emptyText, tableClass),
  ];
}

/** Takes [label, value] pairs. */
export function createFigures(figures) {
  return html('dl', {class: 'figures'},
      figures.map(([label, value]) => html('div', {}, html('dt', {}, label), html('dd', {}, value))));
}

/** Each of `columns` is [title, row => content, optional CSS class]. A `stacked` table wraps its rows on a phone. */
export function createTable(columns, rows, emptyText, tableClass) {
  if (rows.length === 0) {
    return html('p', {class: 'empty'}, emptyText);
  }
  const createRow = (row) => html('tr', {},
      columns.map(([title, getContent, cssClass]) => html('td', {class: cssClass, 'data-label': tableClass && title}, getContent(row))));
  return html('div', {class: 'scroll'}, html('table', {class: tableClass},
      html('thead', {}, html('tr', {}, columns.map(([title, , cssClass]) => html('th', {class: cssClass}, title)))),
      html('tbody', {}, rows.map(createRow))));
}

export function createField(label, control) {
  return html('label', {class: 'field'}, html('span', {}, label), control);
}

/** Takes [value, label] pairs. */
export function createSelect(name, options, selectedValue) {
  return html('select', {name}, options.map(([value, label]) =>
    html('option', {value, selected: value === selectedValue}, escapeName(label))));
}

export function listNameOptions(names) {
  return names.map((name) => [name, name]);
}

export function createNullsField(selectedValue) {
  return createField('NULLs', createSelect('nulls',
      [['equal', 'equal to each other'], ['distinct', 'distinct']], selectedValue));
}

export function createSubmitButton(label) {
  return html('button', {type: 'submit', class: 'primary'}, label);
}

/**
 * Creates a field for a set of columns. Its getSelection() returns them in table order, including
 * the one that the list shows. Typing passes through other columns, so only Enter adds a typed one.
 */
export function createColumnPicker(name, label, columnNames, initialNames = [], prompt = 'Add a column…') {
  const selection = new Set(initialNames);
  const listAdded = () => columnNames.filter((columnName) => selection.has(columnName));
  const buttons = html('span', {class: 'columns'});
  const select = createSelect(name, [['', prompt], ...listNameOptions(columnNames)]);
  const renderSelection = () => setChildren(buttons, listAdded().map((columnName) => html('button', {
    type: 'button',
    class: 'column',
    title: 'Remove',
    onclick: () => {
      selection.delete(columnName);
      renderSelection();
      select.focus();
    },
  }, html('bdi', {}, escapeName(columnName)), ' ×')));
  select.setAttribute('aria-label', label);
  const addShownColumn = () => {
    for (const columnName of getSelection()) {
      selection.add(columnName);
    }
    select.selectedIndex = 0;
    renderSelection();
  };
  let usesKeyboard = false;
  select.addEventListener('keydown', (event) => {
    usesKeyboard = true;
    if (event.key === 'Enter' && select.selectedIndex > 0) {
      event.preventDefault();
      addShownColumn();
    }
  });
  select.addEventListener('pointerdown', () => {
    usesKeyboard = false;
    addShownColumn();
  });
  select.addEventListener('change', () => {
    if (!usesKeyboard) {
      addShownColumn();
    }
  });
  const getSelection = () => columnNames.filter((columnName, index) => selection.has(columnName) || index === select.selectedIndex - 1);
  renderSelection();
  const element = html('div', {class: 'field'}, html('span', {}, label), html('div', {class: 'picker'}, select, buttons));
  return {element, getSelection};
}
