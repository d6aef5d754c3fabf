package rewrite

// stepsTo7 change what package intake and the sessions stored at level 6 or earlier, in every service.
// A session's state is read in any version, since sources' folders have them too.
var stepsTo7 = []Step{{7, "settle what a salvage left", settleSalvaged}}
