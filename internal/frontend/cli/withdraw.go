package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

func newWithdrawCommand() *cobra.Command {
	f := writeFlags{clientFlags: clientFlags{requiresIdentity: true}} // a new key has nothing to withdraw
	command := f.bindTopicCommand(&cobra.Command{
		Use:   "withdraw TOPIC",
		Short: "Stop providing a topic",
	}, func(command *cobra.Command, service api.Service, topic string) error {
		return f.runWrite(command, fmt.Sprintf("withdrawal from %q", topic), func() (*api.Confirmation, error) {
			return service.Withdraw(command.Context(), topic)
		})
	})
	f.registerWriteFlags(command)
	return command
}
