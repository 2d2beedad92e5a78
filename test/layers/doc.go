// Package layers checks that imports between the module's packages point downward.
package layers
