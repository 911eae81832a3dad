// The controls that submit a check of a contract, or a listing of violations.

import {fetchJson} from '../api.js';
import {createCard, createField, createHint, createSubmitButton} from '../components.js';
import {html} from '../dom.js';
import {formatLink} from '../format.js';
import {createActionListener, createNavigator} from '../tasks.js';
import {createColumnTypeField} from './column-types.js';

/** In a larger table, the groups of a dependency can have millions of correct rows. */
const MAX_WHOLE_GROUP_ROW_COUNT = 100_000;

const CONTRACT_EXAMPLE = `min_rows: 1000
row_count_change: {series: orders, max_decrease: 1%}
not_null: [order_id, {columns: [delivered_at], where: "status = 'delivered'"}]
keys:
  - {columns: [order_id, line_number], name: order line}
dependencies:
  - {lhs: [postcode], rhs: [city, country], max_violations: 10}
  - {lhs: [invoice_id], rhs: [customer_id], nulls: skip, severity: warn}
foreign_keys:
  - {columns: [customer_id], references: {table: customers, columns: [id]}}`;

/** Returns a function that submits a job and opens it, with `query` in its link. After a lost response, it finds the same job. */
export function createJobSubmitter() {
  const requestIds = new Map();
  return async (request, query = {}, navigate = createNavigator()) => {
    const requestKey = JSON.stringify(request);
    requestIds.set(requestKey, requestIds.get(requestKey) ?? crypto.randomUUID());
    const job = await fetchJson(['jobs'], {method: 'POST', body: {...request, request_id: requestIds.get(requestKey)}});
    navigate(formatLink(['jobs', job.id], query));
  };
}

export function createContractCard(snapshot, user) {
  const submitJob = createJobSubmitter();
  const input = html('textarea', {name: 'contract', rows: 11, required: true, spellcheck: 'false', placeholder: CONTRACT_EXAMPLE});
  const tablesInput = html('input', {name: 'tables', pattern: '\\s*([^=,]+=[^=,]+(,\\s*|$))*', placeholder: 'customers=customers-2027-01-07, …', size: 40});
  for (const field of [input, tablesInput]) {
    const draftKey = `keymine.${field.name}/${user.name}/${snapshot.name}`;
    field.value = sessionStorage.getItem(draftKey);
    field.addEventListener('input', () => sessionStorage.setItem(draftKey, field.value));
  }
  const columnTypes = createColumnTypeField();
  const onsubmit = createActionListener(() => {
    const bindings = tablesInput.value.split(',').filter((text) => text.trim()).map((text) => text.split('=').map((name) => name.trim()));
    return submitJob({snapshot: snapshot.name, snapshot_id: snapshot.id, options: {
      contract: input.value, tables: Object.fromEntries(bindings), column_types: columnTypes.readTypes(),
    }});
  });
  return createCard('Contract',
      createHint('Checks all rules together on all rows. The Export tab of a profile writes a first contract.'),
      html('form', {onsubmit}, createField('YAML', input),
          html('p', {}, createField('Snapshots of referenced tables, if their names differ', tablesInput)),
          html('p', {}, columnTypes.element),
          createSubmitButton('Run contract')));
}

/**
 * Returns a function that submits a listing with given options, on one of the snapshots of `target`. That has
 * `snapshot`, `snapshot_id` and optionally `referenced_snapshots`, as a job has.
 */
export function createListingSubmitter(target, snapshotName = target.snapshot) {
  const submitJob = createJobSubmitter();
  const findId = (name) => target.referenced_snapshots?.find((snapshot) => snapshot.name === name)?.id ?? target.snapshot_id;
  return async (options, query) => {
    const navigate = createNavigator();
    const {references} = options.violations;
    const otherName = references?.snapshot ?? references?.table;
    if (otherName && (await fetchJson(['snapshots', otherName])).id !== findId(otherName)) {
      throw new Error(`The snapshot of this job was deleted. '${otherName}' now names another one.`);
    }
    await submitJob({snapshot: snapshotName, snapshot_id: findId(snapshotName), options}, query, navigate);
  };
}

export function createListingButton(target, options, snapshotName, label = 'List rows', query = {}) {
  const submitListing = createListingSubmitter(target, snapshotName);
  const onclick = createActionListener(() => submitListing(options, query));
  return html('button', {type: 'button', onclick}, label);
}

/** As createListingButton, for an item that was counted in the NULL mode `nulls`. `target` also has `stats.row_count`. */
export function createListRowsButton(target, {lhs, rhs}, nulls) {
  return createListingButton(target, {
    violations: {lhs, rhs, minority_only: rhs !== null && target.stats.row_count > MAX_WHOLE_GROUP_ROW_COUNT},
    nulls,
  });
}
