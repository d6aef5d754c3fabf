# Replies that wait share a request

**The problem.** In a flood a fifth of the desks' time went on the editors' requests, before any reply was filed. [What a reply costs](desk-cost.md) left five savings unbuilt. This is the half from the editor to the step.
