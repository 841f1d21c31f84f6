# Placement of voters
