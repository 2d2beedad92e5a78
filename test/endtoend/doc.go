// Package endtoend tests whole peers against real authorities in one process: visibility
// through handovers, outages, and the situations that users of other discovery systems report.
package endtoend
