package migrate

import "example.org/wick/internal/command/rewrite"

// stepsTo7 change what a newsroom stored at level 6 or earlier. They run in order, once, on the whole cell in memory.
//
// A cell from before level 5 has been through the other steps, which write heads, pages and documents with package
// conversation as it is today. So a step must leave alone a record that already has the present layout.
var stepsTo7 = []rewrite.Step{
	{Level: 7, Name: "repair conversations", Do: repairConversations},
	{Level: 7, Name: "warn of an old backup", Do: warnOfBackup},
}
