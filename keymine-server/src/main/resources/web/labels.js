// The API's messages name options of the command line. The page names the fields of its forms.

export const OPTION_LABELS = {
  '--columns': 'Only these columns',
  '--exclude-columns': 'Exclude columns',
  '--max-lhs': 'Largest LHS',
  '--timeout': 'Timeout in seconds',
  '--max-error': 'Rows that may break an item',
  '--keep-by': 'Keep the first row by',
  '--column-type': 'Column types',
  '--where': 'Only rows where',
  '--limit': 'Row limit',
  '--minority-only': 'Rows: only those to remove',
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
  '--previous-snapshot': 'previous_snapshot',
  '--previous-rows': 'previous_rows',
};

const REASON_LABELS = {
  max_lhs: 'limited by the largest LHS',
  timeout: 'the timeout passed',
  result_too_large: 'the result is too large',
  out_of_memory: 'a worker ran out of memory',
  memory_exhausted: 'a worker ran out of memory',
  disk_full: 'the disk of a worker or a coordinator is full',
  driver_lost: 'its worker was lost repeatedly',
  result_lost: 'its result was lost before a restore',
  shard_unavailable: 'a shard cannot be read',
  invalid_argument: 'an option needs to change',
  internal: 'internal error',
};

/** Says why a job is partial or has failed. */
export function describeReason(reason) {
  return reason && (REASON_LABELS[reason] ?? reason.replaceAll('_', ' '));
}

/** Replaces the options in `message` by labels, except within a quoted name or value. */
export function replaceOptionNames(message) {
  const findLabel = (option) => Object.hasOwn(OPTION_LABELS, option) && `“${OPTION_LABELS[option]}”`;
  return message
      .replace(' (previous_snapshot or previous_rows in the rule)', ' in the rule')
      .replace(/with --column-type .*, or with "column_types": \{("(?:[^"\\]|\\.)*"): "(.*)"\}$/, (_text, name, type) =>
        `in ${findLabel('--column-type')}: ${name.slice(1, -1).replace(/\\(.)/g, '$1')}=${type}`)
      .replace(/^'(\w+)'/, (text, field) => findLabel(`--${field.replaceAll('_', '-')}`) || text)
      .replace(/(?<!\w)'[^']*'|"[^"]*"|([Pp]ass )?(?<![\w-])(--[a-z][a-z0-9-]*)/g, (text, verb, option) =>
        option ? `${verb?.replace('pass', 'use').replace('Pass', 'Use') ?? ''}${findLabel(option) || `the command line's ${option}`}` : text);
}
