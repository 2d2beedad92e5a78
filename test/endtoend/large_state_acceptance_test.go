//go:build acceptance

package endtoend

import "testing"

// These 34 MB exceed the transport's limit on one message.
func TestCohortHandsOverMoreThanOneMessageCanHold(t *testing.T) { checkLargeHandover(t, 340) }
