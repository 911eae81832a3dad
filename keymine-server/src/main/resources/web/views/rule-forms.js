// The controls that submit a check of a contract, or a listing of violations.

import {fetchJson} from '../api.js';
import {createCard, createField, createHint, createSubmitButton} from '../components.js';
import {html} from '../dom.js';
import {formatLink} from '../format.js';
import {createActionListener} from '../tasks.js';

const CONTRACT_EXAMPLE = `min_rows: 1000
not_null: [order_id]
keys:
  - columns: [order_id, line_number]
dependencies:
  - {lhs: [postcode], rhs: [city, country], max_violations: 10}`;

/** Returns a function that submits a job and opens it. After a lost response, it finds the same job. */
export function createJobSubmitter() {
  const requestIds = new Map();
  return async (request) => {
    const requestKey = JSON.stringify(request);
    requestIds.set(requestKey, requestIds.get(requestKey) ?? crypto.randomUUID());
    const job = await fetchJson(['jobs'], {method: 'POST', body: {...request, request_id: requestIds.get(requestKey)}});
    location.hash = formatLink(['jobs', job.id]);
  };
}

export function createContractCard(snapshot) {
  const submitJob = createJobSubmitter();
  const input = html('textarea', {name: 'contract', rows: 7, required: true, spellcheck: 'false', placeholder: CONTRACT_EXAMPLE});
  const onsubmit = createActionListener(() =>
    submitJob({snapshot: snapshot.name, snapshot_id: snapshot.id, options: {contract: input.value}}));
  return createCard('Contract',
      createHint('Checks all rules together on all rows. The Export tab of a profile writes a first contract.'),
      html('form', {onsubmit}, createField('YAML', input), html('p', {}, createSubmitButton('Run contract'))));
}

/** `target` has the fields `snapshot` and `snapshot_id`, as a job has. */
export function createListRowsButton(target, {lhs, rhs}, nulls) {
  const submitJob = createJobSubmitter();
  const onclick = createActionListener(() =>
    submitJob({snapshot: target.snapshot, snapshot_id: target.snapshot_id, options: {violations: {lhs, rhs}, nulls}}));
  return html('button', {type: 'button', onclick}, 'List rows');
}
