import {fetchJson, fetchText} from '../api.js';
import {createCard, createField, createHeading, createHint, createSelect, createSubmitButton, listNameOptions} from '../components.js';
import {html, patchChildren, setChildren} from '../dom.js';
import {formatBytes, formatLink} from '../format.js';
import {OPTION_LABELS} from '../labels.js';
import {createActionListener, createNavigator} from '../tasks.js';
import {createColumnTypeField} from './column-types.js';
import {createReadersField, parseReaders} from './snapshot-settings.js';

const MILLIS_PER_DAY = 86_400_000;
const MAX_NAME_LENGTH = 128;
const FILE_EXTENSIONS = /(?:\.(?:[cpt]sv|tab|txt|dat|parquet|parq|pq|snappy|gz|gzip|zst|zstd|bz2|xz|lz4|deflate|zip))+$/i;
const NON_LATIN_WORD = /(?:(?![\p{ASCII}\p{Script=Latin}])[\p{L}\p{N}]\p{M}*)+/gu;

export function showUploadForm({container, signal, user}) {
  const fileInput = html('input', {name: 'file', type: 'file', required: true});
  const nameInput = html('input', {name: 'snapshot', required: true, maxlength: MAX_NAME_LENGTH});
  let suggestedName = '';
  fileInput.addEventListener('change', () => {
    const isEdited = ![suggestedName, ''].includes(nameInput.value);
    suggestedName = suggestName(fileInput.files[0]?.name ?? '');
    nameInput.value = isEdited ? nameInput.value : suggestedName;
  });
  const columnTypes = createColumnTypeField();
  const status = html('div', {'aria-live': 'polite'});
  const onsubmit = createActionListener(async () => {
    const navigate = createNavigator();
    const [file] = fileInput.files;
    await checkUnchanged(file, fileInput);
    const query = {
      snapshot: nameInput.value,
      file_name: file.name,
      size_bytes: file.size,
      expires_millis: form.elements.expires.valueAsNumber * MILLIS_PER_DAY,
      options: JSON.stringify({...readOptions(form.elements), column_types: columnTypes.readTypes()}),
      // The same on every coordinator's page, since a change of leader can lose the response. The leader compares the content.
      request_id: `page-${file.lastModified}`,
    };
    const isRepeated = await checkUpload(query, user, signal);
    const onProgress = (sentBytes) => patchChildren(status, describeProgress(sentBytes, file.size));
    onProgress(0);
    try {
      const snapshot = await fetchJson(['uploads'], {method: 'POST', query, body: file, signal, onProgress});
      // A browser checks the file only when it opens it, so it may have sent parts of two versions.
      await checkUnchanged(file, fileInput).catch(async (error) => {
        if (!isRepeated) {
          await fetchText(['snapshots', snapshot.name], {method: 'DELETE', query: {id: snapshot.id}}).catch((cause) => {
            throw new Error(`Delete snapshot '${snapshot.name}', which may mix two versions of '${file.name}' (${cause.message})`);
          });
        }
        throw error;
      });
      navigate(formatLink(['snapshots', snapshot.name]));
    } finally {
      setChildren(status);
    }
  });
  const form = html('form', {onsubmit},
      html('div', {class: 'fields'},
          createField('File', fileInput),
          createField('Snapshot name', nameInput),
          createField('Expires in days', html('input', {name: 'expires', type: 'number', min: 1, max: 365, value: 7, required: true})),
          createReadersField(),
          columnTypes.element),
      html('h2', {}, 'CSV options'),
      createHint('Quotes around a value are removed, so ', html('code', {}, "''"), ' is the empty text.'),
      createCsvFields(),
      createSubmitButton('Upload'),
      status);
  setChildren(container, createHeading('Upload a file'), createCard(null, form));
}

/** Throws a refusal before the file is sent. Returns whether the name is that of an earlier upload which may have the same content. */
async function checkUpload(query, user, signal) {
  try {
    await fetchText(['uploads'], {method: 'POST', query: {...query, dry_run: true}, signal});
    return false;
  } catch (error) {
    const isEarlierUpload = ({name, owner, upload, size_bytes: sizeBytes}) =>
      name === query.snapshot && owner === user.name && upload?.file_name === query.file_name && sizeBytes === query.size_bytes;
    if (error.code !== 'conflict' || !(await fetchJson(['snapshots'], {signal})).snapshots.some(isEarlierUpload)) {
      throw error;
    }
    return true;
  }
}

/** Returns the 32-bit FNV-1a hash of the code points of `word`, as a part of a name. */
function hashWord(word) {
  const hash = [...word].reduce((state, character) => Math.imul(state ^ character.codePointAt(0), 0x01000193), 0x811c9dc5);
  return `u${(hash >>> 0).toString(36)}`;
}

/** A snapshot's name has only ASCII, and starts with a letter, a digit or an underscore. A word of another script becomes its hash. */
function suggestName(fileName) {
  return fileName.replace(FILE_EXTENSIONS, '').normalize('NFKC').replace(NON_LATIN_WORD, hashWord)
      .normalize('NFKD').replace(/\p{M}/gu, '').replaceAll('\u00df', 'ss')
      .replace(/^\W+|\W+$/g, '').replace(/[^\w.@-]+/g, '_').slice(0, MAX_NAME_LENGTH);
}

/** A browser refuses to read a file that has changed since the user chose it. */
async function checkUnchanged(file, fileInput) {
  const reader = file.stream().getReader();
  try {
    await reader.read();
    await reader.cancel();
  } catch {
    fileInput.value = '';
    throw new Error(`'${file.name}' has changed or moved since you chose it. Choose it again; the other fields are kept.`);
  }
}

function describeProgress(sentBytes, sizeBytes) {
  const isSent = sentBytes >= sizeBytes;
  return createHint(
      html('progress', isSent ? {} : {value: sentBytes, max: sizeBytes}),
      isSent ? ` Scanning ${formatBytes(sizeBytes)}.` : ` Sent ${formatBytes(sentBytes)} of ${formatBytes(sizeBytes)}.`,
      ' Leaving this view cancels the upload.');
}

function createCsvFields() {
  const createInput = (name, attributes) =>
    createField(OPTION_LABELS[`--${name.replace('_', '-')}`], html('input', {name, ...attributes}));
  const createChoice = (name, values) =>
    createField(OPTION_LABELS[`--${name.replace('_', '-')}`], createSelect(name, listNameOptions(values)));
  return html('div', {class: 'fields'},
      createInput('delimiter', {placeholder: 'detect (e.g. ; or tab)'}),
      createField('First row', createSelect('header', [['', 'detect'], ['true', 'column names'], ['false', 'data']])),
      createInput('encoding', {placeholder: 'UTF-8'}),
      createChoice('quote', ['auto', 'double', 'none']),
      createChoice('escape', ['none', 'backslash', 'mysql']),
      createInput('null_value', {placeholder: 'an empty field'}),
      createInput('skip_lines', {type: 'number', min: 0, placeholder: 'detect'}),
      createInput('skip_footer', {type: 'number', min: 0, placeholder: '0'}),
      createChoice('layout_rows', ['auto', 'skip', 'keep']));
}

function readOptions(fields) {
  // Messages quote a value as a shell does, which also distinguishes the empty text from no value.
  const readText = (name) => fields[name].value === '' ? null : fields[name].value.replace(/^\s*(['"])(.*)\1\s*$/, '$2');
  return {
    ...Object.fromEntries(['quote', 'escape', 'null_value', 'layout_rows'].map((name) => [name, readText(name)])),
    ...Object.fromEntries(['skip_lines', 'skip_footer'].map((name) => [name, readText(name) && fields[name].valueAsNumber])),
    encoding: readText('encoding')?.trim() || null,
    header: JSON.parse(readText('header')),
    delimiter: readText('delimiter') === 'tab' ? '\t' : readText('delimiter'),
    readers: parseReaders(fields.readers.value),
  };
}
