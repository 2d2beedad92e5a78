//go:build !long && !race

package long

const isEnabled = false
