#!/usr/bin/python3
"""R2, R9: unsent_replies_exceed_user_share, with four replies of 8 MB for the other user."""

import support
from unsent_replies_exceed_user_share import check_promise

support.run_reproduction(lambda arguments: check_promise(arguments, reply_count=4), __doc__)
