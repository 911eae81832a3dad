/** The records of cluster administration: nodes, users and backups. Used in every process. */
package dev.keymine.api.cluster;
