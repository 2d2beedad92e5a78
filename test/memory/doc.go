// Package memory tests the memory use of whole peers. Its tests measure the process,
// so they have a package of their own and do not run in parallel within one process.
package memory
