# Timings in each reply
