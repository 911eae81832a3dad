// The display of row values, in which two different values never look the same.

import {html} from '../dom.js';
import {escapeInvisible} from '../format.js';

const MAX_LISTED_CODE_POINTS = 6;

/** Spaces at either end of a value, and spaces other than U+0020. */
const HIDDEN_SPACES = /^ +|(?<! ) +$|[^\P{Zs} ]+/u;

/**
 * Returns the `columnNames` that a rule's `names` stand for. The name of a struct stands for its fields:
 * those that `structFields` lists, or else all columns with its prefix.
 */
export function findRuleColumns(names, columnNames, structFields = {}) {
  const fieldsByStruct = new Map(Object.entries(structFields));
  return names.filter((name) => name != null).flatMap((name) =>
    columnNames.includes(name)
      ? [name]
      : columnNames.filter((columnName) => fieldsByStruct.get(name)?.includes(columnName) ?? columnName.startsWith(`${name}.`)));
}

/** Shows `value` (null for NULL), and marks it if it differs from `otherValue`. */
export function createValue(value, otherValue) {
  const content = value === null || value === ''
    ? html('em', {}, value === null ? 'NULL' : 'empty string')
    : escapeInvisible(value);
  return [
    html(value === otherValue ? 'span' : 'mark', {class: 'value'}, content),
    value && ((otherValue && value !== otherValue && describeDifference([...value], [...otherValue])) || describeHiddenSpaces(value)),
  ];
}

/** Lists the code points that differ, unless both values differ first in a visible ASCII character. */
function describeDifference(characters, otherCharacters) {
  const commonLength = Math.min(characters.length, otherCharacters.length);
  let start = 0;
  while (start < commonLength && characters[start] === otherCharacters[start]) {
    start++;
  }
  if ([characters, otherCharacters].every((list) => /^[!-~]?$/.test(list[start] ?? ''))) {
    return null;
  }
  let suffixLength = 0;
  while (start + suffixLength < commonLength && characters.at(-1 - suffixLength) === otherCharacters.at(-1 - suffixLength)) {
    suffixLength++;
  }
  return describeCharacters(start, characters.slice(start, characters.length - suffixLength));
}

function describeHiddenSpaces(value) {
  const match = HIDDEN_SPACES.exec(value);
  return match && describeCharacters([...value.slice(0, match.index)].length, [...match[0]]);
}

function describeCharacters(start, differing) {
  const codePoints = differing.slice(0, MAX_LISTED_CODE_POINTS).map((character) =>
    character === ' ' ? 'space' : `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}`);
  return differing.length > 0 && html('div', {class: 'hint'},
      `Character ${start + 1}: ${codePoints.join(' ')}${differing.length > codePoints.length ? ' …' : ''}`);
}
