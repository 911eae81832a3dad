// The API's messages name options of the command line. The page names the fields of its forms.

export const OPTION_LABELS = {
  '--columns': 'Only these columns',
  '--exclude-columns': 'Exclude columns',
  '--max-lhs': 'Largest LHS',
  '--timeout': 'Timeout in seconds',
  '--keys-only': 'Find: keys only',
  '--nulls': 'NULLs',
  '--top': 'Top',
  '--table': 'Table name',
  '--min-level': 'From level',
  '--max-level': 'To level',
  '--column': 'On either side',
  '--lhs': 'LHS',
  '--rhs': 'RHS',
  '--delimiter': 'Delimiter',
  '--header': 'First row: column names',
  '--no-header': 'First row: data',
  '--encoding': 'Encoding',
  '--quote': 'Quotes',
  '--escape': 'Escape character',
  '--null-value': 'NULL marker',
  '--skip-lines': 'Lines to skip at the start',
  '--skip-footer': 'Lines to skip at the end',
  '--layout-rows': 'Repeated headers and empty rows',
};

/** Replaces the options in `message` by labels, except within a quoted name or value. */
export function replaceOptionNames(message) {
  return message.replace(/(?<!\w)'[^']*'|"[^"]*"|(?<![\w-])--[a-z][a-z-]*/g,
      (text) => Object.hasOwn(OPTION_LABELS, text) ? `“${OPTION_LABELS[text]}”` : text);
}
