// The field in which a form declares the types of columns.

import {createField} from '../components.js';
import {html} from '../dom.js';
import {OPTION_LABELS} from '../labels.js';

const DECLARATION = /^(.+?)=([a-z]+(?:[(:].*)?)$/i;

/** Returns the field, and a function that reads it as the API's `column_types`. */
export function createColumnTypeField(types = {}) {
  const input = html('textarea', {name: 'column_types', rows: 2, spellcheck: 'false', placeholder: 'shipped=date:dd.MM.yy\ncode=text'});
  input.value = Object.entries(types).map(([name, type]) => `${name}=${type}`).join('\n');
  const label = OPTION_LABELS['--column-type'];
  const parseLine = (line) => {
    const match = DECLARATION.exec(line);
    if (!match) {
      throw new Error(`Each line of “${label}” must be COLUMN=TYPE, such as shipped=date:dd.MM.yy, not '${line}'.`);
    }
    return match.slice(1);
  };
  const readTypes = () => Object.fromEntries(input.value.split('\n').map((line) => line.trim()).filter(Boolean).map(parseLine));
  return {element: createField(label, input), readTypes};
}

/** Returns the types that `job` declares for `columns` of a table with `tableNames`, renamed for one `side` of a listing. */
export function selectColumnTypes(job, side, tableNames, columns) {
  const types = new Map(Object.entries(job.options.column_types ?? {}));
  return Object.fromEntries(columns.flatMap((column) => {
    const key = [...tableNames.map((table) => `${table}.${column}`), column].find((name) => types.has(name));
    return key === undefined ? [] : [[`${side}.${column}`, types.get(key)]];
  }));
}
