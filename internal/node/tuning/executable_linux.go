package tuning

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// releaseExecutablePages removes the unmodified pages of the executable from the resident set. Package
// initialization touches nearly all of them. Those that are used again return from the page cache.
func releaseExecutablePages() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return err
	}
	var start, end uintptr
	var isReadOnlyPart bool
	for line := range strings.Lines(string(mappings)) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"): // the first line of a mapping
			_, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isReadOnlyPart = err == nil && strings.HasPrefix(fields[1], "r-") && strings.HasSuffix(line, " "+executable+"\n")
		case isReadOnlyPart && fields[0] == "Anonymous:" && fields[1] == "0": // no relocation or breakpoint would be lost
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED); errno != 0 {
				return os.NewSyscallError("madvise", errno)
			}
		}
	}
	return nil
}
