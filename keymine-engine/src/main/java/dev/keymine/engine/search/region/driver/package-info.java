/** The driver's search by regions: it chooses the wide shuffles, and runs them side by side. */
package dev.keymine.engine.search.region.driver;
