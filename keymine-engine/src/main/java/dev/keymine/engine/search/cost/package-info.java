/** The driver's cost model, which decides how much each strategy of the search may spend. */
package dev.keymine.engine.search.cost;
