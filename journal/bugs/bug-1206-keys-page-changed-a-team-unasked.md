# 1206: the page of keys changed a team's members unasked

**Found by** the second outside test of the clients.

**How it showed.** An old tab put an editor back. A new team under a name in use replaced the members of that team.

**Cause.** Both forms named only the team.

**Fix.** Each form names the key that it showed, and is refused if that has changed. A team's key changes with its members. An old tab's *Remove* could take an editor's new key, and is held to the same.

**Test.** `TestThePageOfKeysChangesNoTeamUnasked`.

**Cost.** None. A script's call still sets the members by the team's name.
