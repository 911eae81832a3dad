/** The requests that make workers find the violations of listed candidates. */
package dev.keymine.engine.search.level.protocol;
