// Package blstcurve provides the BLS12-381 operations of package certificate through blst. It needs
// cgo. Package gocurve has the same API and results in pure Go.
package blstcurve
