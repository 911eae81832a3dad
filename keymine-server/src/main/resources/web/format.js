// Text for numbers, times, names and links.

const COUNT_FORMAT = new Intl.NumberFormat('en-US');
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {dateStyle: 'medium', timeStyle: 'short'});
const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];

/** A joiner or non-joiner that follows a letter of a script that uses it, a mark, or an emoji. */
const JOINER = /(?<=[\p{Script=Arabic}\p{M}\p{Extended_Pictographic}\p{Emoji_Modifier}])[\u200c\u200d](?=[^\p{ASCII}\p{C}])/u;
const SUBDIVISION_FLAG = /\u{1f3f4}[\u{e0030}-\u{e007a}]{3,7}\u{e007f}/u;
const INVISIBLE_PATTERN = new RegExp(`(${JOINER.source}|${SUBDIVISION_FLAG.source})|[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]`, 'gu');

export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

/** An estimate can be off severalfold, so it is not shown. */
export function formatEstimate(count, exact) {
  return exact ? formatCount(count) : '?';
}

export function formatBytes(bytes) {
  const exponent = bytes < 1 ? 0 : Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log2(bytes) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 60) {
    return `${seconds.toFixed(1)} s`;
  }
  const minutes = Math.floor(seconds / 60);
  return minutes < 60
    ? `${minutes} min ${Math.floor(seconds % 60)} s`
    : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatTime(isoTime) {
  return isoTime ? TIME_FORMAT.format(new Date(isoTime)) : '';
}

export function formatLevels(levels) {
  return levels.length <= 1 ? String(levels[0] ?? 'none') : `0 to ${levels.at(-1)}`;
}

/**
 * Makes line breaks, controls and bidirectional overrides in a name or value visible. Format
 * characters that are part of ordinary spelling or of an emoji stay.
 */
export function escapeInvisible(text) {
  return text.replace(INVISIBLE_PATTERN, (character, retained) => retained ?? escapeCharacter(character));
}

/** As escapeInvisible, and also for the spaces that a browser collapses or draws like another one. */
export function escapeName(name) {
  return escapeInvisible(name).replace(/^ | $| (?= )|(?<= ) |[^\P{Zs} ]/gu, escapeCharacter);
}

function escapeCharacter(character) {
  return `\\u${character.codePointAt(0).toString(16).padStart(4, '0')}`;
}

export function formatPath(...segments) {
  return segments.map((segment) => `/${encodeURIComponent(segment)}`).join('');
}

/** Returns a query string. An array is a repeated parameter; null and '' are omitted. */
export function formatQuery(parameters) {
  const pairs = Object.entries(parameters)
      .flatMap(([name, values]) => [values].flat().map((value) => [name, value]))
      .filter(([, value]) => value != null && value !== '');
  return pairs.length === 0 ? '' : `?${new URLSearchParams(pairs)}`;
}

export function formatLink(segments, parameters = {}) {
  return `#${formatPath(...segments)}${formatQuery(parameters)}`;
}
