import {fetchJson, fetchText} from '../api.js';
import {createCard, createColumnPicker, createField, createHint, createNotice, createSelect, createSubmitButton} from '../components.js';
import {html, setChildren} from '../dom.js';
import {formatFileName, saveToFile, streamToFile} from '../download.js';
import {formatBytes, formatLink, formatQuantity} from '../format.js';
import {clearError, createActionListener, formatError, showError} from '../tasks.js';

const RANKED_FORMATS = [
  ['sql', 'SQL key constraints'],
  ['decomposition', 'SQL decomposition into tables'],
  ['dbt', 'dbt uniqueness tests'],
  ['contract', 'Contract for nightly checks'],
  ['columns', 'Distinct and NULL counts'],
  ['pg-statistics', 'PostgreSQL statistics'],
  ['snowflake', 'Snowflake RELY constraints'],
  ['databricks', 'Databricks RELY constraint'],
  ['summary', 'Text summary'],
];

const FILE_EXTENSIONS = {
  sql: 'sql', decomposition: 'sql', dbt: 'yml', summary: 'txt', csv: 'csv', jsonl: 'jsonl', canonical: 'txt',
  contract: 'yml', columns: 'csv', 'pg-statistics': 'sql', snowflake: 'sql', databricks: 'sql',
};

const SAMPLE_ITEM_COUNT = 100;

/** A list of columns, up to a semicolon that is outside a name quoted as in CSV. */
const KEY_PATTERN = /(?:(?<=(?:^|[,;])\s*)"(?:[^"]|"")*"|[^;])+/g;

/** A name in a list of columns, with the spaces around it, and the comma or the end that follows. */
const NAME_PATTERN = /\s*("(?:[^"]|"")*"|[^,]*?)\s*(,|$)/g;

/**
 * Creates a button that saves the result with the parameters that `readQuery` returns at the click,
 * unless it returns null.
 */
export function createDownloadButton(job, label, readQuery) {
  const onclick = createActionListener(async () => {
    const query = readQuery();
    if (query === null) {
      return;
    }
    const segments = ['jobs', job.id, 'result'];
    const {format, ...filter} = query;
    const fileName = formatFileName(job, format, FILE_EXTENSIONS[format]);
    if (RANKED_FORMATS.some(([name]) => name === format)) {
      await saveToFile(segments, query, fileName);
    } else {
      await fetchJson(['jobs', job.id, 'items'], {query: {...filter, limit: 0}});
      await streamToFile(segments, query, fileName);
    }
  });
  return html('button', {type: 'button', onclick}, label);
}

/** Returns an element that receives the size of the CSV, extrapolated from the median items. */
function createSizeEstimate(job, signal) {
  const element = html('span');
  const itemCount = job.key_count + job.dependency_count;
  const offset = Math.max(0, Math.floor((itemCount - SAMPLE_ITEM_COUNT) / 2));
  fetchJson(['jobs', job.id, 'items'], {query: {offset, limit: SAMPLE_ITEM_COUNT}, signal}).then(({items}) => {
    const sample = new Blob(items.map(({kind, lhs, rhs}) => `${kind},"${lhs.join(', ')}",${lhs.length},"${rhs ?? ''}"\n`));
    element.append(items.length === 0 ? '' : `, about ${formatBytes(sample.size / items.length * itemCount)} as CSV`);
  }, showError);
  return element;
}

/** Returns the preview of an export with the API's `parameters`. */
function fetchPreview(job, parameters, signal) {
  return fetchText(['jobs', job.id, 'result'], {query: parameters, signal})
      .then((text) => html('pre', {}, text))
      .catch((error) => {
        // The form stays available, so that the user can choose other options.
        if (error.code !== 'invalid_argument') {
          throw error;
        }
        return createNotice('error', formatError(error.message));
      });
}

/** Only the preview is redrawn, so the form receives the keys that are pressed meanwhile. */
export async function createExportPanel(job, query, signal) {
  const {columns} = await fetchJson(['jobs', job.id, 'items'], {query: {limit: 0}, signal});
  const kept = createColumnPicker('keep', 'Keep in the main table', columns, query.getAll('keep'));
  const decompositionFields = [
    createField('Extract only these keys', html('input', {name: 'extract', value: query.get('extract'), placeholder: 'a,b; c; "d;e"'})),
    kept.element,
    createHint('Keys are extracted in their order, and each takes its columns out of the main table. So put a nation before the customer that refers to it.')];
  const formatSelect = createSelect('format', RANKED_FORMATS, query.get('format'));
  const isDecomposition = () => formatSelect.value === 'decomposition';
  const formatFields = html('div', {class: 'field-group'});
  const showFormatFields = () => setChildren(formatFields, isDecomposition() && decompositionFields);
  const readForm = () => ({...Object.fromEntries(new FormData(form)), keep: isDecomposition() ? kept.getSelection() : []});
  const readParameters = () => {
    const fields = readForm();
    return {...fields, extract: (fields.extract?.match(KEY_PATTERN) ?? []).map((key) => key.replace(NAME_PATTERN, '$1$2')).filter(Boolean)};
  };
  const preview = html('div');
  let previewController;
  const showPreview = async () => {
    previewController?.abort();
    previewController = new AbortController();
    setChildren(preview, html('progress'));
    setChildren(preview, await fetchPreview(job, readParameters(), AbortSignal.any([signal, previewController.signal])));
  };
  /** Returns the parameters of the form after starting their preview, or null if it is invalid. */
  const applyForm = () => {
    if (!form.reportValidity()) {
      return null;
    }
    const link = formatLink(['jobs', job.id, 'export'], readForm());
    if (link !== location.hash) {
      history.pushState(null, '', link);
    }
    clearError();
    showPreview().catch(showError);
    return readParameters();
  };
  formatSelect.addEventListener('change', () => {
    showFormatFields();
    applyForm();
  });
  const onsubmit = (event) => {
    event.preventDefault();
    applyForm();
  };
  const form = html('form', {class: 'fields', onsubmit},
      createField('Format', formatSelect),
      createField('Table name', html('input', {name: 'table', value: query.get('table'), placeholder: job.snapshot})),
      createField('Top', html('input', {name: 'top', type: 'number', min: 1, max: 1000, value: query.get('top'), placeholder: 'default'})),
      formatFields,
      createSubmitButton('Preview'));
  showFormatFields();
  await showPreview();
  return [
    createCard('Top-ranked items', form, preview, createDownloadButton(job, 'Download', applyForm)),
    createCard('All items',
        createHint(formatQuantity(job.key_count + job.dependency_count, 'item'), createSizeEstimate(job, signal),
            '. The browser\'s list of downloads shows the progress, and can stop it.'),
        html('div', {class: 'actions'},
            [['csv', 'CSV'], ['jsonl', 'JSON Lines'], ['canonical', 'Canonical']]
                .map(([format, label]) => createDownloadButton(job, label, () => ({format}))))),
  ];
}
