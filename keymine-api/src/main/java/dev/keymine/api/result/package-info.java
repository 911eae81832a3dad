/** The stored results of jobs other than the exact profile. Used in every process. */
package dev.keymine.api.result;
