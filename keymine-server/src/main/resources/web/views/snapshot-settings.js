// The controls that share a snapshot, delete it, or make it the baseline of a series.

import {fetchJson, fetchText} from '../api.js';
import {createCard, createField, createHint, createSubmitButton} from '../components.js';
import {html} from '../dom.js';
import {formatQuantity} from '../format.js';
import {createActionListener, createNavigator} from '../tasks.js';

export function createReadersField(readers = []) {
  return createField('Readers', html('input', {name: 'readers', value: readers.join(', '), placeholder: 'user names, or * for all'}));
}

export function parseReaders(text) {
  return text.split(/[\s,]+/).filter(Boolean);
}

export function createReadersCard(snapshot) {
  let {readers} = snapshot;
  const onsubmit = createActionListener(async () => {
    const input = form.elements.readers;
    const entered = parseReaders(input.value);
    const body = {add: entered.filter((name) => !readers.includes(name)), remove: readers.filter((name) => !entered.includes(name))};
    ({readers} = await fetchJson(['snapshots', snapshot.name, 'readers'], {method: 'POST', body}));
    input.value = readers.join(', ');
    status.textContent = 'Saved.';
  });
  const status = html('span', {class: 'hint', 'aria-live': 'polite'});
  const form = html('form', {class: 'fields', onsubmit, oninput: () => status.replaceChildren()},
      createReadersField(readers), createSubmitButton('Save readers'), status);
  return createCard('Sharing', createHint('Readers can profile the snapshot, and see its rows and results.'), form);
}

export function createSeriesCard(snapshot) {
  const input = html('input', {name: 'series', required: true});
  const status = html('span', {class: 'hint', 'aria-live': 'polite'});
  const onsubmit = createActionListener(async () => {
    const body = {snapshot: snapshot.name, snapshot_id: snapshot.id};
    const {name, baseline} = await fetchJson(['series', input.value.trim()], {method: 'PUT', body});
    status.textContent = `The baseline of ${name} is ${formatQuantity(baseline.row_count, 'row')}.`;
  });
  return createCard('Series',
      createHint('Starts one of your series of row_count_change at the row count of this snapshot, or replaces its baseline, as keymine series set does.'),
      html('form', {class: 'fields', onsubmit, oninput: () => status.replaceChildren()},
          createField('Series', input), createSubmitButton('Set baseline'), status));
}

export function createDeleteButton(snapshot) {
  const onclick = createActionListener(async () => {
    const effect = snapshot.upload ? 'Its uploaded file is deleted too, and its results stay.' : 'Its files and its results stay.';
    if (confirm(`Delete snapshot ${snapshot.name}? ${effect}`)) {
      const navigate = createNavigator();
      await fetchText(['snapshots', snapshot.name], {method: 'DELETE', query: {id: snapshot.id}});
      navigate('#/snapshots');
    }
  });
  return html('button', {class: 'danger', onclick}, 'Delete');
}
