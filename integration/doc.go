// Package integration tests a node's HTTP interfaces with independent clients and validators, and
// times each operation through every interface. It is a separate module because of their
// dependencies. The JavaScript tests in this directory cover Helia and the dashboard.
package integration
