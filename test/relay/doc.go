// Package relay tests both sides of the relays, and the reports of liars, in one small network on loopback.
package relay
