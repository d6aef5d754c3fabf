# 290: a salvage can list an earlier copy of a voided conversation

It is open, and no fix has been tried. It was found with [190](bug-190-an-earlier-session-of-a-voided-conversation.md), which says what is known.
