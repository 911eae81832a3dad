import {sendRequest} from '../api.js';
import {createCard, createField, createHint, createNotice, createSelect, createSubmitButton} from '../components.js';
import {html} from '../dom.js';
import {formatCount, formatLink} from '../format.js';
import {createActionListener} from '../tasks.js';

const RANKED_FORMATS = [
  ['sql', 'SQL key constraints'],
  ['decomposition', 'SQL decomposition into tables'],
  ['dbt', 'dbt uniqueness tests'],
  ['summary', 'Text summary'],
];

const FILE_EXTENSIONS = {
  sql: 'sql', decomposition: 'sql', dbt: 'yml', summary: 'txt', csv: 'csv', jsonl: 'jsonl', canonical: 'txt',
};

const OBJECT_URL_LIFETIME_MILLIS = 60_000;

/**
 * Creates a button that saves the result with the parameters that `readQuery` returns at the click,
 * unless it returns null. A link cannot send the token.
 */
export function createDownloadButton(job, label, readQuery) {
  const onclick = createActionListener(async () => {
    const query = readQuery();
    if (query === null) {
      return;
    }
    const response = await sendRequest(['jobs', job.id, 'result'], {query});
    const href = URL.createObjectURL(await response.blob());
    const qualifier = job.state === 'partial' ? '-partial' : '';
    html('a', {href, download: `${job.snapshot}${qualifier}-${query.format}.${FILE_EXTENSIONS[query.format]}`}).click();
    setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MILLIS);
  });
  return html('button', {type: 'button', onclick}, label);
}

export async function createExportPanel(job, query, signal) {
  const options = {format: query.get('format'), table: query.get('table'), top: query.get('top')};
  if (!RANKED_FORMATS.some(([format]) => format === options.format)) {
    options.format = 'sql';
  }
  const preview = await sendRequest(['jobs', job.id, 'result'], {query: options, signal})
      .then(async (response) => html('pre', {}, await response.text()))
      .catch((error) => {
        // The form stays available, so that the user can choose other options.
        if (error.code !== 'invalid_argument') {
          throw error;
        }
        return createNotice('error', error.message);
      });
  const showPreview = (event) => {
    event.preventDefault();
    if (form.reportValidity()) {
      location.hash = formatLink(['jobs', job.id, 'export'], Object.fromEntries(new FormData(form)));
    }
  };
  const formatSelect = createSelect('format', RANKED_FORMATS, options.format);
  formatSelect.addEventListener('change', showPreview);
  const form = html('form', {class: 'fields', onsubmit: showPreview},
      createField('Format', formatSelect),
      createField('Table name', html('input', {name: 'table', value: options.table, placeholder: job.snapshot})),
      createField('Top', html('input', {name: 'top', type: 'number', min: 1, max: 1000, value: options.top, placeholder: 'default'})),
      createSubmitButton('Preview'));
  return [
    createCard('Top-ranked items', form, preview, createDownloadButton(job, 'Download', () => form.reportValidity() ? Object.fromEntries(new FormData(form)) : null)),
    createCard('All items',
        createHint(`${formatCount(job.key_count + job.dependency_count)} lines. The browser buffers a download; `,
            html('code', {}, 'keymine job result'), ' streams it.'),
        html('div', {class: 'actions'},
            [['csv', 'CSV'], ['jsonl', 'JSON Lines'], ['canonical', 'Canonical']]
                .map(([format, label]) => createDownloadButton(job, label, () => ({format}))))),
  ];
}
