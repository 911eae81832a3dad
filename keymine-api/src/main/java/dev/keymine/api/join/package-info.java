/**
 * What a job on several tables is given: references between tables, and the search for them.
 *
 * <p>Used by clients, coordinators and workers.
 */
package dev.keymine.api.join;
